# A rotation whose past was lost left a hole in history

**How it showed.** A rotation that moved the channels was on every relay, and the event before it on none. A read lacked what was said under it, and exited with 0.

**The cause.** History looked only at rotations that were placed in the log.

**The fix.** For reading history, a member opens such a rotation through its own wraps (`chat/unplaced.rs`). The key stays out of the keyring, so nothing is sent or handed over under it.
The page still says that it is incomplete, since the lost event may have admitted an author. The first fix only marked the page, and only until the signer was demoted.

**Tests.** `hostile::whole_pages::what_was_said_under_a_rotation`, `hostile::whole_pages::a_rotation_without_its_past`, and the story `history/rotation_without_its_past`.

**The cost.** Staff can mark pages from their own term as incomplete with such a rotation. A run opens at most 64 of them.
