# A move left behind what was said in a private channel under a deleted rotation

**How it showed.** An independent review played it on stock relays. An admin rotates a private channel that the owner is not in, a member sends, and the admin has the relays delete the rotation.
During a move another member, who never saw it, is online for two seconds and lends the owner his keys. The move then owed nothing, and the old relays were retired with the message still on them.

**Cause.** Before a copy, a client reads the [traces](sitting-staff-delete-a-rotation.md) that show deleted rotations, but only in the channels that it is in. The owner also copies channels that she is not in.

**Fix.** The owner reads the traces of every private channel. The channel is then owed until someone who has that key lends it.

**Test.** `hostile::traces::nor_does_it_in_a_private_channel`.

**Cost.** In a move from stock relays, the owner downloads those traces too. An admin who deletes a private rotation can make a move need `--anyway`, as she already could with the community's.
