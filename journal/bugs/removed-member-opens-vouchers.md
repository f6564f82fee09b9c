# A removed member could open later vouchers

**How it showed.** Found by a model that read the documents and the code. They name an entry of the log, and the time at which a device came.

**Cause.** A voucher was sealed only with the secret of the two.

**Fix.** Once the other is off the roster, it is sealed for the member's own devices.

**Tests.** `hostile::direct_moves::a_removed_member_can_open_no_voucher`.

**Cost.** None. The removed still see that an envelope has come to that address.
