# An outage in the middle of a refill holds every send

**This bug is open, and no fix has been tried.**

**How it showed.** In the check under load (seed 8063), all eight relays lost their disks. The stewards had been back for 12 s, had heard from all eight and were refilling them when two relays went down.
Every member's sends, the owner's too, then waited until those two came back 17 s later, and commands called their answers incomplete. Nothing was lost, and nothing went out under an old key.

**Cause.** An emptied relay [becomes a witness again](empty-relays-vote.md) when a steward gives it the start of the log, which comes last. She gives that only while she has answers from four witnesses or from every relay.
With no witness left and one relay down she has neither, although she had heard from all of them since the wipe. So the six relays in reach stay emptied for as long as the outage lasts.

**Why it is left.** A fix would let her go on from the answers that she had before the outage. That changes the rule which keeps messages from going out under a stale key, so it needs a careful review, and waiting is the safe way to fail.

**Test.** `hostile::witnesses::a_refill_ends_though` is expected to fail.

**Cost.** None, since there is no fix.
