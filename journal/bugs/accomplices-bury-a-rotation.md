# Sixteen accomplices hid a deleted rotation

**How it showed.** A moderator rotated while her ban was on its way and no steward was online, and a member sent under that key. She had stock relays delete her envelopes.
Sixteen members then attested to rotations that she made up. A new device read the channel without the message, and did not say that the page was incomplete.
It took no accomplices if her own grant was void, and its signer deleted that too.

**The cause.** A reader took only the newest [attestations](void-rotation-forgotten.md) for each former rotator, since all of them are too many. And it did not know whom to ask about without the grant.

**The fix.** A page reads every [trace](sitting-staff-delete-a-rotation.md) of its channel and its span of time, or says that it could not. An attestation now holds the rotator's grants too, back to one that the owner signed.

**Tests.** `hostile::attestations::sixteen_accomplices`, `hostile::traces::accomplices_cannot_bury` and `an_appointee_cannot_hide`.

**The cost.** That of traces, and some 300 bytes in an attestation for each grant that the owner did not sign.
