# A partition during a change of relays left two majorities

**How it showed.** [A review](../reviewing-the-last-changes.md) played this on the virtual clock, with no liar and no wipe. The owner adds five relays to three, just as a partition parts her from two of the three.
Those never hear of the new list. A minute later they save an admin's ban and its rotation, as a majority of the old list. The owner has six of the new eight, and goes on sending under the old key.

**Cause.** The five new relays became witnesses, in either of two ways. The owner's order to fill them always did that, from whichever old relays were in reach.
And a recent change for [interrupted moves](move-after-a-wipe.md) let any steward do it unasked, if she had been caught up in the last 16 s. Both asked what the new relays might have lost, and neither what the old ones could still save.

**Fix.** That change is taken back. The ordered filling waits while a majority of the old list has not answered since the change, unless the owner has enough witnesses anyway.
Our first guard counted only the old relays that stayed listed. One that had been made a former relay for being out of reach could then complete the other side's majority.

**Cost.** An interrupted move beside a silent relay holds sends again. If most old relays die for good just after the list is signed, the owner needs a rescue.

**Not covered, and not played.** An answer does not prove that the relay has stored the new list: it may be full, lie, or be cut off a moment later. A refill that the owner orders by hand does not wait, since a rescue uses it.

**Tests.** In `hostile::witnesses`: `relays_that_are_added_behind_a_partition_…`, `nor_do_they_when_…` and `nor_if_one_of_the_absent_…`.
