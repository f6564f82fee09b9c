# Returners could not place a ban, and sent under the old key

**How it showed.** A moderator showed 200 events only to those online, and cited them in a merge that claimed they were packed. Every later event had them in its past. Returners could not place her ban, gave up once seven relays denied that past, and sent under the key that she held.

**Cause.** Seven denials show that a past was never saved. They do not show that the rotation above it is false, since an honest signer cites whatever it was shown.

**Fix.** A member gives up on a rotation only if its signer cannot demote, and no event by other present or former staff waits below it. If one does, not even a senior's later rotation ends the wait, since that senior may have missed the ban too. The first fix had only the first condition, so a past could still hide another moderator's ban. The second counted only sitting staff, and an independent review got round it by having the hider resign. On stock relays the hider could also delete the event that gave her away, so a rotator now copies the events by others that its rotation cites.

The wait then has to end. Whoever ends a term copies the void events that its holder cited, along with the holder's own, so returners need no steward. If the hider still sits, a steward that is asked for a missing chain packs it again.

**Tests.** `security/hidden_past`, `security/hidden_big_past`, `hostile::hidden_pasts`, and `hostile::crafty_staff::a_moderator_who_hides`.

**Cost.** While the hider sits and no steward who has the past is online, returners cannot send. An admin alone, or one of the staff with the help of another or of a former one, can now [hold messages](withheld-parent.md) even with every relay up. With a stock relay in the list, each rotation not by the owner costs about one more small envelope.
