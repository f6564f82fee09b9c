# A message with no attestation that counts was left out with no mark

**How it showed.** A reader could not get the keys of an epoch. The only messages under it were by its rotator, who had since been removed, or by programs from before [attestations](made-up-rotation-marks-pages.md).
The read lacked them and exited with 0, and the owner's copy took the epoch for unused too.

**The cause.** A removed rotator's word was ignored, so that a banned moderator could not mark pages. And an epoch from before attestations looked unused.

**The fix.** A rotator's word now counts like anyone's, until a purge, which also hides what they said. A new genesis says that its community has had attestations from the start.
In any other community a rotation stands for its signer's attestation, and envelopes are heeded as they are in a large one.

| Considered | Why not |
| --- | --- |
| Believe a removed rotator only if the attestation is dated before the removal | She chooses the date |
| Have everyone who is shown a message attest | Each follower would publish after each rotation, and it fails if nobody was online |
| Put the keys in the attestation | They fit only in a small community, and a later joiner cannot check them |

**Tests.** `hostile::unattested::a_message_by_a_removed_rotator`, `a_message_from_an_older_program` and `what_was_said_before`.

**The cost.** A banned moderator can [mark pages until she is purged](false-attestation-marks-pages.md), as any member who helps her already could. In a community that an older program founded, a made-up rotation is enough for that,
and [junk](former-staff-junk-marks-pages.md) marks pages as it did before attestations. Older programs can still read the new genesis.

**What is left** is [an older program's message under a purged rotator](older-program-unmarked.md).
