# A device on a checkpoint knew of no earlier relays

**Found by** a model that tested the client from outside.

**How it showed.** A thief moved the community and published a checkpoint. The owner took it back on the earlier relay, and a new device stayed with the thief. After an honest move, a member's new device listed a request from someone whom she had blocked.

**Cause.** A checkpoint has only the present list of relays.

**Fix.** That list is the owner's signed event, so its date shows that there was a change. For a week after one, no checkpoint is taken. Later, a device whose account may have a past holds requests and verifies at once. Any device asks the earlier relays as soon as it has verified.

**Tests.** `hostile::checkpoints::stand_ins::no_checkpoint_is_taken_soon_after_a_move` and `after_an_older_move_a_device_knows_that_it_may_lack_blocks`. The asking after verifying has no test.

**Cost.** For a week after any change of relays, even an addition, new devices read the whole log.

**What is left.** A take that comes over a week after the thief's move, or a thief who backdates his list, is heard only once the device has verified. Carrying the earlier lists in the checkpoint would end the first, and needs a new format of checkpoints.
