# A deleted post is sent again in slow mode (open)

**Who found it.** A model that tried to break [the fix for hidden posts](slow-mode-hides-a-saved-post.md) on real processes.

**How it shows.** A saved post is deleted on another of its author's devices, or by a command beside her app. It also loses its turn, so the device that saved it sends it again.
A follower who joined after the deletion was given its text, in 4 of 15 plays. Whole reads were right. Those plays lost the turn through [a change that was then undone](slow-mode-overtakes-two-posts.md), but a late rival does the same.

**Cause.** Only a deletion that goes through the same process's outbox ends the watch on a saved post.

**Not tried.** Dropping a beaten post whose deletion is known, and asking the relays for one before sealing it again.

**Test.** `hostile::slow_mode::nor_one_that_another_device_has_deleted` is expected to fail.
