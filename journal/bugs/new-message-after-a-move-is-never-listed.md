# A direct message after a move did not reach a new device

**How it showed.** Found by a model that tested files and moves from outside. It was saved on the new relays, and `dms` listed nothing.

**Cause.** No note went with it, since the other had written within the day. But his new device knew of no conversation.

**Fix.** Words and notes from before a change or a wipe no longer spare a note.

**Tests.** `hostile::direct_moves::new_message_after_a_move_is_never_listed`.

**Cost.** One more note for each conversation in use, and one with each post for 30 s.
