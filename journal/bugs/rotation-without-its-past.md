# A rotation whose past was lost left a hole in history

**How it showed.** A rotation that moved the channels was on every relay, and the event before it on none. A read lacked what was said under it, and exited with 0.

**The cause.** History looked only at rotations that were placed in the log.

**The fix.** For reading history, a member opens such a rotation through its own wraps (`chat/unplaced.rs`). The key stays out of the keyring, so nothing is sent or handed over under it.
The page says that it is incomplete if the rotation cannot be opened, if it links to an epoch that is lost too, or if it has a message by an unknown author.
A private channel is marked only if it has an envelope under such a rotation of the community, or under a void one that stays shut.
The first fix only marked the page, and only until the signer was demoted. The second marked every channel for any waiting rotation, even a malformed one.

**Tests.** `hostile::whole_pages::what_was_said_under_a_rotation`, `hostile::whole_pages::a_rotation_without_its_past` and their neighbours, and the stories
`history/rotation_without_its_past` and `promises/withheld-rotation-spoils-reads`.

**The cost.** A run opens at most 64 such rotations. One that nobody could open marked pages for good, until [members attested to the real ones](made-up-rotation-marks-pages.md).
