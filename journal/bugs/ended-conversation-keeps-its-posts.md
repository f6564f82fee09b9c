# A direct message cannot be deleted once the other has left

**Found by** a model that tested leaving, roles and queued work from outside.

**How it shows.** The deletion is refused, so the message stays on its author's devices, and its encrypted files on the servers.

**Cause.** `Entry::refusal` refuses everything in a conversation that has ended.

**Not fixed.** No fix was tried. A deletion would be sealed under a key that the other is not given, so it would be called saved while her copy stayed.

**Test.** `hostile::direct_lists::a_direct_message_cannot_be_deleted`, which is expected to fail.
