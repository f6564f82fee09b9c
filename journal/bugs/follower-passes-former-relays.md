# A follower passed what only the former relays held

**How it showed.** A follower came back during a change of relays, while the former ones were down and her private channel had not been copied. After her next
start she was never shown what had been said while she was away, and no gap was reported.

**Cause.** A relay that is out of reach keeps a date of its own, from which it is read later. Only listed relays had one.

**Fix.** Former relays have one too, for chat and for mentions. Those dates are now kept by URL, since a change of the list renumbers the relays.
The mentions' mark waits until the client follows the newest list. The first fix missed that.
If a relay is retired before we have read it, a gap is reported: what it held has been copied, but to a time that we have already read past.

**Tests.** `hostile::whole_moves::a_follower_does_not_pass`, `hostile::whole_moves::a_mention_that` and `hostile::whole_moves::a_calm_change`.

**Cost.** Retiring a relay that has been down gives each follower a gap, even if nothing is missing.
