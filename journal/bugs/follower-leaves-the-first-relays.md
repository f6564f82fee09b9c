# A follower stopped waiting for the relays that had saved a message under an earlier list

**How it showed.** Two of three relays saved a message while a follower was away. Five relays were added, a rotation moved the channel's address, and those two went down. They came back half an hour after the follower did.
She was never shown the message, and no gap was reported.

**Cause.** A relay that is out of reach keeps a date of its own, and is read from there when it is back. But after ten minutes a follower left a former address if fewer listed relays were unread than save a message now.
Under the short list two were enough. Former relays were not counted at all, so the same happened during any change of relays.

**Fix.** A follower stays at a former address while the unread relays, listed or former, were enough under an earlier list. That holds only for an address that was in use under that list, and for a follower who is owed messages from that time.
It reports a gap instead if there is no room for the address, or if junk has made it name write keys, since an old key would stay open to the junk. What has been read is counted afresh when a new list renumbers the relays.

The marks that [pages rely on](added-relays-hide-a-message.md) are no help here. A follower may have read past a message's date before it was copied.

If those relays never come back, the follower is told of a gap once they are retired. Until then only a page shows a copy that was made while it was away.

**Tests.** `hostile::whole_moves::a_follower_is_shown_what_the_first_relays`, `a_follower_is_told_of_a_gap_if_junk` and `junk_gives_a_follower_no_gap`.

**Cost.** No request and no format changes. While those relays are down, such a follower's filter keeps the old addresses, where accounts that were banned since can send junk. Under junk it reports a gap ten minutes into each run, though nothing may be missing.
A new device is such a follower, since it is owed all its mentions. Both end when the relays are back or retired.
