# `download` gave the file of a deleted post

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** For a post that the device had stored, it exited with 0 from a server that had been down for the deletion.

**Cause.** Only a link was checked against the relays.

**Fix.** An id is too. With no relay in reach, the stored post stands.

**Test.** `e2e::files::a_stored_post_that_was_deleted`.

**Cost.** One search for the post's edits before each download.
