# A move copied the chat before it knew all the rotations

**How it showed.** An independent attempt to break the new way of changing relays found two losses, in which nothing was said to be owed. In `move-outruns-the-log`, only two slow
former relays held a rotation and a message under it. In `copy-skips-unplaced-rotations`, a message was under a rotation whose parent no relay had, which readers can open all the same.

**The cause.** A copy looks only at the addresses that the copier knows when it begins. It began while the log was still coming, and it never used the keys of rotations that could not be placed.

**The fix.** A copier first waits until the former relays have shown their newest events and the gaps behind those are closed, and looks for void and unplaced rotations as a reader does.
It copies under those too. If more of the earlier log or a key turns up during the copy, it copies again. It signs no receipt while a reader would be told that a rotation or its key is missing.

**Tests.** `hostile::whole_moves::chat_under_a_rotation` and `a_move_keeps_what_was_said`.

**The cost.** A move takes 20 s longer while an event by staff waits for a past that never comes. Staff who make a rotation that nobody can open make `--anyway` necessary.
