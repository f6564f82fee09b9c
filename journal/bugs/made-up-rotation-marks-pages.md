# A made-up rotation marked pages as incomplete for good

**How it showed.** Present or former staff signed a rotation and published no keys. It could count, be void, or cite a parent that was never published (`withheld-rotation-spoils-reads`).
Every read that reached back to their term then had all its messages, but exited with 4.

**The cause.** Such a rotation looked just like a real one whose keys had not come, and under which members may have sent.

**The fix.** Whoever sends under an epoch first publishes a signed [attestation](../../docs/reference/protocol.md#attestations), and so do staff who open it. A reader who cannot open a rotation asks for those, and
doubts the page only if it finds one, or if too few relays answer. A false attestation counts until its member is [purged](removed-authors-attestation.md). An earlier fix had only stopped a backdated rotation from marking the time before its signer's grant.

| Considered | Why not |
| --- | --- |
| Ignore a rotation once seven relays deny having its keys | Its signer would publish keys that open for nobody, or delete real ones |
| Go by when it arrived | A new device cannot tell, and a refill changes the order |
| Tag each message with its epoch | The rotator could write that tag too. To sign it would tell the banned who wrote each message |
| Put the key in the attestation, so that it proves itself | Whatever all members can open, those whom the rotation removed can open too |
| Only staff attest | A rotator could give the key to plain members alone, and what they said would be lost with no mark |
| Every sender attests to every epoch, at any size | In a ban wave among 40,000, that would add about a third to the envelopes |

**Tests.** `hostile::attestations`, `hostile::whole_pages::a_rotation_that_former_staff_make_up`, and the stories `promises/banned-rotations-spoil-reads` and `promises/withheld-keyless-rotation-spoils-reads`.

**The cost.**

- A new payload, and a new record on the disk, which older programs refuse. Messages from before this change have no attestations, so in an older community it takes a purge of the rotator to end the doubt.
- For each rotation that is not the owner's, one envelope from each of the staff who are online, and one from each sender. Above 1,000 members, senders publish one only after the channels have moved. Nobody subscribes to them, and no send takes another round trip.
- Whoever has had an invite can see when a member first sent under such an epoch, also in a private channel.
- A page that would be in doubt takes one more search.

**What is left.** The rotator can [attest falsely](false-attestation-marks-pages.md), like any member. Above 1,000 members, an envelope that names it marks the page on which it lies, since there an envelope may be the only sign of a real message.
Former staff can mark pages [with junk](former-staff-junk-marks-pages.md).
