# Sixteen accomplices hide a deleted rotation

**How it shows.** A moderator rotates while her ban is on its way and no steward is online, and a member sends under that key. She has stock relays delete her envelopes.
Sixteen members then attest to rotations that she makes up. A new device reads the channel without the message, and does not say that the page is incomplete.

**Cause.** [The sender's attestation](bug-void-rotation-forgotten.md) is the only trace of the rotation. A reader takes the newest attestations for each former rotator, and stops once it has those of 16 members (`ATTESTERS_OF_A_ROTATOR`).

**Still open.** No fix has been tried. Marking the page whenever the reader stops there would also mark honest ones, since any rotation that 16 members used reaches that number.

**Test.** `hostile::attestations::sixteen_accomplices` is expected to fail. With 15 accomplices, its control, the page is marked.
