# The checker owed a reader a message from beyond a partition

**Who found it.** A model that played `rift` with seed 911, which [missed one delivery](../changing-sides.md#what-is-still-wrong).

**Cause.** The checker's. The message was due 35 ms before its sender changed sides, so the other side saved it, and its reader left before the heal. We played `rift` with 80 movers, 150 messages a second and a change of channel every 10 s.
Both seeds had such a miss, of a message that was due 13 and 19 ms before the move.

**Fix.** `delivery` does not owe such a message until the heal. A report now also lists the latest misses first, so that its first line tells a loss from a delay.

**That fix excused too much.** The brief promises a message while one of the three relays that acknowledged it is in reach. The checker went by the time of the third OK, so it also excused a message that had its first OK on the reader's side.
It now excuses one only if its sender had crossed before any reliable relay acknowledged it, and stayed away for as long as the reader read. The brief promises nothing there, so the first rule was not put back.

**The other case** was 38 misses in [a run with a median of 3.5 s](../what-a-delivery-costs.md). Its record was not kept, so it cannot be traced. `stampede`, starved on purpose, missed only readers who left before their backlog had come.

**Also found.** After the heal in that variant, 18% of all processor time went on judging the audience of the same waiting messages at every turn, and some were still unsaved at the end. The answer is now kept until the log changes. That has no test, since it changes only the time taken.
The variant also showed [a leaver's post that stays marked](refill-marks-a-leavers-post.md).

**Test.** `a_message_that_was_saved_beyond_a_partition` in `crates/lab/tests/doctored.rs`, which failed before. Its case with one OK on the reader's side was not run against the rule that excused too much.
