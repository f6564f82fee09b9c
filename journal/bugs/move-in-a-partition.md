# A partition during a change of relays left two majorities

**How it showed.** [A review](../reviewing-the-last-changes.md) played this on the virtual clock, with no liar and no wipe. The owner adds five relays to three, just as a partition parts her from two of the three.
Those never hear of the new list. A minute later they save an admin's ban and its rotation, as a majority of the old list. The owner has six of the new eight, and goes on sending under the old key.

**Cause.** The five new relays became witnesses, in either of two ways. The owner's order to fill them always did that, from whichever old relays were in reach.
And a recent change for [interrupted moves](move-after-a-wipe.md) let any steward do it unasked, if she had been caught up in the last 16 s. Both asked what the new relays might have lost, and neither what the old ones could still save.

**Fix.** That change is taken back. The ordered filling waits while a majority of the old list has not answered since the change, unless the owner has enough witnesses anyway.
Our first guard counted only the old relays that stayed listed. One that had been made a former relay for being out of reach could then complete the other side's majority.

**Cost.** An interrupted move beside a silent relay holds sends again. If most old relays die for good just after the list is signed, the owner needs a rescue.

**That was not enough.** A model that tested removals from outside then showed three more ways, on real relays.

- `adding-relays-in-a-partition`: a steward publishes again each unpacked ancestor that a majority lacks, down to the genesis, which made witnesses of the empty relays.
- `dropping-relays-in-a-partition`: no relay is new, so no guard on filling helps. The owner followed her unsaved list after 2.5 s, and two relays of five became a majority of three.
- `move-in-a-partition`: full relays answered without storing the list.

**The cause of all of them** was that a client went by a list which a majority of the old one might not know of.

**The second fix** is in `client/log/list_change.rs`. The owner stays on the old relays, after a restart too, until half have stored her list, and later confirms it with a merge.
Holding back only the owner was proposed, and is too little: any member, or her second device, reads the list from the one relay that has it. So every client holds its sends and its pen until it has that merge, or half of the old relays show the list.
We first asked for a majority. That kept a community with four full relays of eight from adding any, and half meets every majority too. `publish_again` also leaves out the start of the log while there are too few witnesses.

**Its cost.** One merge for each change of the listed relays, and one look-up by each member who is online then. If most old relays are full, it takes a rescue to leave them.
At first this also held for lists by earlier versions, which nobody confirms: a tester grew one relay to five, upgraded, stopped the first, and nobody could send (`upgrade-stalls-a-grown-list`). So a list says by a final line break that it will be confirmed, which earlier versions read past. A refill that the owner orders by hand still makes witnesses, since a rescue uses it.

**Tests.** In `hostile::witnesses`: `relays_that_are_added_behind_a_partition_…`, `nor_do_they_when_…` and `nor_if_one_of_the_absent_…`.
For the second fix, all of `hostile::list_changes`.
