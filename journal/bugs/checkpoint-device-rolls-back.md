# A device on a checkpoint rolled back with its relays, and blamed the voucher

**Found by** a model that tested the client from outside.

**How it showed.** The relay was restored from before the base while a device had yet to verify. After a minute it showed the older epoch and a banned member, and on a stock relay it called the owner's checkpoint refuted.

**Cause.** Nine denials of the base's past were taken to show that the base was made up.

**Fix.** It cannot be if the owner vouched or other sitting staff signed it, and need not be if most relays say that they have lost data. The device then keeps the checkpoint and holds messages, until the past is back or the staff go on without it.

**Test.** `hostile::checkpoints::stand_ins::a_restore_takes_nothing_back_and_blames_no_voucher`.

**What is left.** On stock relays an admin can still be blamed: if she signed the base herself, or if the staff go on without it. The first looks the same as a base that she made up.
