# A file's second send was not queued

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With one of three relays down, a second `send` of an uploaded record was an error. 0fc936e does not have this bug.

**Cause.** [Two posts must not share a file](two-posts-share-a-file.md), so `Community::attach` downloaded it and uploaded it afresh, both at once.

**Fix.** It only encrypts the file afresh, and the post is queued with it. The ciphertext comes from this device if it is queued there or among the last uploads, so that works offline too. A record that was sent before its upload ended could also be taken for unsent, and then shared.

**Test.** `a_second_send_is_queued_while_servers_are_down` in `runtime/tests/files.rs`.

**Cost.** A process keeps up to ten uploads, of 100 MB together, in nameless temporary files. An older file still needs one server that has it, and the send is refused if there is none.
