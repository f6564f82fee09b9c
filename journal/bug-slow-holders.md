# The relays that hold a rotation are slower than those that hide it

**This bug is open, and no rule can close it while sends work with three relays down.**

**How it shows.** A rotation is saved by three honest relays and three liars, while two more are down. Later the three honest holders are 3 s slower than the rest. A command that starts then hears from the liars and the two
that missed it, waits 2 s more, and sends under the old key. That is eight faulty relays in all: three lying, two behind and three slow.

**Why no rule is both safe and live.** Take two runs.

1. The run above, with the holders slower by any time T.
2. There was no rotation. Five honest relays answer, and three have hung. They may accept connections, and answer as much as the slow ones in the first run have by then.

Until T the sender receives the same bytes in both. In the second it must send, since three faulty relays may not stop it. So it sends after some wait W, and it does the same in the first run whenever T is more than W.
Only the signer could tell the runs apart, by calling a rotation saved at seven relays and not at five. Then three relays that are down would stop every ban. So we report a *lockout* only at seven, and keep five for *saved*.

**What was tried.** Waiting up to 10 s while fewer than seven relays have answered. It passes the story, and only moves W. Two hung relays then add 10 s to every start, and three tests fail that require prompt sends or adoption with hung relays.
Waiting longer only for relays that are making progress does no better, since a liar can make progress as slowly as it likes.

**What limits it.** Every client that has the rotation offers it to the relays that lack it, so the first member to reach a holder and one of the two that missed it ends the danger.

**Tests.** `hostile::witnesses::a_rotation_that_only_slow_relays_hold_is_waited_for` and the story `history/slow_holders`. Both are expected to fail.
