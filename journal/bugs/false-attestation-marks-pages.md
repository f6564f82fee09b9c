# A false attestation marks pages until its member is purged (open)

**How it shows.** Present or former staff make up a rotation, and they or any member attest to it. Reads from that time lack nothing, but say that they are incomplete, and a change of relays is held.
It names those who have attested, and `moot ban --purge` ends it.

**Cause.** A reader who cannot open an epoch has only [its users' word](made-up-rotation-marks-pages.md) that anything was said under it.

**What was tried.** A removed rotator's own word used to be ignored. That [lost her real messages with no mark](unattested-message-unmarked.md), which is worse, and one spare account got round it.

**Why no rule avoids both.** In one history a moderator rotates, attests, speaks and is banned, and the relays then lose the keys. In another she publishes the same rotation and attestation, but no keys and no message.
The message is at an address that only the keys give, so a reader is sent the same bytes in both. The first read must be marked, so the second is too.

**Test.** `hostile::attestations::a_banned_rotators_false_attestation` is expected to fail. `hostile::unattested::a_message_by_a_removed_rotator` is the first history.

**Cost.** None, since there is no fix.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found a fix that takes a new format: seal the key to the owner in each attestation.
