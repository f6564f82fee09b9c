# A restored home left again

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** A moderator asked to leave, took that back, and restored a backup from in between. Her next command took her out.

**Cause.** A copy gave up only a wish to join, and each repeat of a leave has a new date.

**Fix.** A copy gives up every wish and every pick, with a warning. Taking a leave back [withdraws it on the relays](other-device-repeats-a-wish.md), so a rollback that is not noticed is covered too. A choice about a conversation is still told: it has taken effect, and its date cannot beat a later one.

**Test.** `hostile::retractions::restored_home_leaves_again`, and `runtime/tests/queued_work.rs`.

**Cost.** A leave that is read from the disk waits for one query.
