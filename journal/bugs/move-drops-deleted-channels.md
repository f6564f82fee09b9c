# A move leaves a deleted private channel behind

**How it showed.** An admin deletes a private channel, and the owner changes the relays while none of its members is online. The move reports success, and the old relays are switched off.
The deletion is then undone. A member on a new device reads an empty channel, and is told that the read is whole.

**Cause.** A deleted channel was taken to have no history that anyone can read. But a deletion is only a setting, and `moot undo` reverses it.

**Fix.** A deleted private channel is copied, and is owed until it has been, like any other. Deleted public channels always were.

**Cost.** A move needs one member of each deleted private channel to come online, or else `--anyway`. That holds for [one without members](move-drops-empty-channels.md) too.

**Test.** `hostile::whole_moves::a_private_channel_that_is_deleted`.
