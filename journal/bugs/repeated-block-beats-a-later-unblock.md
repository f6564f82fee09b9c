# A repeated offline block beats a later unblock (open)

**Who found it.** A model that tried to break [the fix for dropped blocks](block-is-dropped.md) on real processes. That fix brought it.

**How it shows.** Bob blocks Xan on his laptop, and again while that is offline. He then unblocks Xan on his phone, which exits with 0. Once the laptop is back, Xan is blocked on every device.

**Cause.** The second block is one of its own, and an unblocking lifts no block that it does not know.

**Why the fix stays.** The old bug dropped a block, and this one errs on the safe side. `moot dms` lists the block, and a second `unblock` lifts it. Going by the clocks would let a fast one lift later blocks.

**Why no fix was built.** Let the phone unblock at 10:05. The laptop may have blocked at 10:00, or at 10:10 by a clock that was ten minutes slow and was set right before it came back. Both leave the same bytes on every device, so one of the two must be answered wrongly.

**Test.** `hostile::direct_lists::repeated_block_beats_a_later_unblock` was expected to fail.

**Closed** by [one queue](../one-queue.md). A block that has waited is held if the member's choices show an unblock that its device had not seen. The test is a plain assertion.
