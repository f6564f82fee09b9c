# Demoting a steward withdrew her word for refilled relays

**How it showed.** An admin refilled two wiped relays and [vouched](bug-replayed-relay-vouches.md) for them, and was then demoted. Three other relays went down. A member who knew the old stores was held, though the owner was online.

**The cause.** Only the present staff's vouchers count. The others had seen hers, and never looked again.

**The fix.** Whoever demotes or removes one of the staff looks at every store again, as one that they see for the first time, and vouches for it. That is noted on their disk, so a later run finishes it.

**Test.** `hostile::witnesses::a_refilled_relay_still_counts`.

**The cost.** For each demotion, its signer sends each relay with feeds about two requests and one envelope.

**Not covered, by reading.** That needs seven of eight relays to have answered. So if two or more were already down at the demotion, such a member waits until one of those returns.
