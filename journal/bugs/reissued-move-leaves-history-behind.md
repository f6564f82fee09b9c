# Reissuing a void change of relays left the history behind

Found by a model that tested removals and keys from outside.

**How it showed.** After a take of ownership had undone a move, `reissue` set the relays with no check and no copy. A new device read nothing, and exited with 0.

**Cause.** `reissue` lacked the exception for the list of relays that `undo --entry` had. Neither had one for the file servers, and `undo --since` had none at all.

**Fix.** `needs_a_move` serves all three. A void confirmation of a leave is not reissued either, since that signed a real kick.

**Test.** `hostile::undoing::a_void_list_of_relays_or_servers_is_not_reissued_without_a_move`.
