# Wiped relays vouched for an old key

**How it showed.** Five relays saved a ban and its rotation while three were down. Two of the five then came back empty. A member who had been away
reached those two and the three that were down. Her message went out under the old key, and the banned account read it. Nobody lied.

**The cause.** A relay counted toward the quorum once it showed the rotation that the client knew, even if this client or another had just put it there.

**The fix.** A relay is a *witness* only if it has the start of the log. Members never give a relay that. A steward does, after the rest of the log, and only
once it has itself heard from enough witnesses. A sender needs its quorum as before, and also answers from so many witnesses that the other relays are
no majority: 4 of 8. Otherwise the message is queued, and the member is told that relays have lost their data.

If most relays were wiped there are not that many. The client then goes on once every relay has answered, since nobody is left to ask. If one of them
is gone for good, the owner moves the community with `moot relays rescue`.

A running client also discounts a relay whose position has gone back and that lacks the rotation, as after a restore from a backup. Either sign alone has an innocent cause.
At first this covered wiped relays too, and a member who slept through a wipe and a refill of them all was then held for as long as one relay was silent. That is still so if most relays are restored from backups, until the app is restarted.

We did not discount every relay that lacks the rotation. That is what an ordinary outage leaves behind, and sends must work when three relays come back as three others go down.
So a client that has just started cannot tell an old disk from an outage, and such a relay counts as one of the three that may lie. So does an empty stock relay to which somebody has [replayed](replayed-relay-vouches.md) the start of the log.

**Tests.** `hostile::witnesses`, and the story `promises/empty-relays-vote`.

**The cost.** One more short request to each relay on each connection, which adds a round trip to a start when some relay does not answer. Sends and staff commands wait while five
relays are emptied or out of reach, unless all eight answer. The local API has a new kind of hold, `relaysEmptied`.
