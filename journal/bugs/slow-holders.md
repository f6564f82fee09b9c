# The relays that hold a rotation are slower than those that hide it

**This bug is narrowed, and no rule can close it while sends work with three relays down.**

**How it shows.** A rotation is saved by three honest relays and three liars, while two more are down. Later the three honest holders are 3 s slower than the rest. A command that starts then hears from the liars and the two
that missed it, waits 2 s more, and sends under the old key. That is eight faulty relays in all: three lying, two behind and three slow.

**Why no rule is both safe and live.** Take two runs.

1. The run above, with the holders slower by any time T.
2. There was no rotation. Five honest relays answer, and three have hung. They may accept connections, and answer as much as the slow ones in the first run have by then.

Until T the sender receives the same bytes in both. In the second it must send, since three faulty relays may not stop it. So it sends after some wait W, and it does the same in the first run whenever T is more than W.
Only the signer could tell the runs apart, by calling a rotation saved at seven relays and not at five. Then three relays that are down would stop every ban. So we report a *lockout* only at seven, and keep five for *saved*.

**What was tried.** Waiting up to 10 s while fewer than seven relays have answered. It passes the story, and only moves W. Two hung relays then add 10 s to every start, and three tests fail that require prompt sends or adoption with hung relays.
Waiting longer only for relays that are making progress does no better, since a liar can make progress as slowly as it likes.

**What was kept.** The proof needs the second run to look like the first, and in the story it need not: the two relays that missed the rotation have been down, and our relays show that by their incarnation.
A device now keeps each relay's incarnation on disk. If two or more relays have yet to answer, and at most three of the others have stayed up, a message waits for up to 10 s. Bans and rotations do not.
Three hung relays alone cost nothing more. With two restarts as well they cost those 10 s, once on each device.

The proof still stands, with two relays that restart and miss nothing in the second run. So a holder that is over 10 s slower is missed. So is one that is over 2 s slower, if the two were cut off
and not down, or are stock relays, or the device is new.

**What else limits it.** Every client that has the rotation offers it to the relays that lack it, so the first member to reach a holder and one of the two that missed it ends the danger.

**Tests.** `hostile::witnesses::a_rotation_that_only_slow_…` and the story `history/slow_holders` pass. `three_hung_relays_cost_…` shows the cost, and `a_rotation_that_only_very_slow_…` the limit.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found no fix either, so this is a limit in the threat model.
