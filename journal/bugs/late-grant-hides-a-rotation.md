# A grant that raced a checkpoint hid its holder's rotation

**Found by** a model that tested the client from outside.

**How it showed.** A grant was signed before a checkpoint's base, and published after it. Its holder banned someone and rotated. A device on the checkpoint sent under the old key, and the banned account read that.

**Cause.** The grant was passed over as part of the base's past, so its holder was a stranger.

**Fix.** The device remembers such grants by sitting staff, and looks by id for the grant of any rotation or grant that waits. An event that acts under one spoils the checkpoint, so messages wait for the whole log.

**Test.** `hostile::checkpoints::stand_ins::a_grant_that_raced_the_base_hides_no_rotation`.

**Cost.** A former moderator who is not banned can spoil a checkpoint by signing under her old grant. That makes joining slow.
