# Sitting staff can hide a rotation by deleting it (open)

**How it shows.** A moderator rotates, a member sends under the new epoch, and the moderator has the stock relays delete her envelopes. Nothing cites the rotation, and nobody who has it is online.
A new device reads without the message, and exits with 0.

**The cause.** The sender's [attestation](bug-made-up-rotation-marks-pages.md) holds the rotation, but readers look for those only at the addresses of former staff.

**Not tried.** Readers could look at the sitting staff's addresses too. That would add a search before the first page of every run, in every community with a stock relay.

**Test.** `hostile::attestations::sitting_staff_cannot_hide`, which is expected to fail.
