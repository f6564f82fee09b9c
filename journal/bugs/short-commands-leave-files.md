# Commands neither carried nor deleted files

**How it showed.** Found by a model that tested files and moves from outside. A conversation's file, or a queued post's, stayed on the old servers. A queued deletion left its file on all.

**Cause.** Only a client that stayed online did that work.

**Fix.** Every command does it at its end, and warns of what is left. Either end of an open conversation carries its files. A home notes the last post that it has gone through, so one that is stored later is carried too.

**Tests.** `e2e::moved_files::carried_conversation_leaves_its_files`, `queued_post_is_saved_without_its_file` and `queued_deletion_leaves_the_file`.

**Cost.** While such work is owed and a server hangs, each command takes up to 5 s longer.

**Not done.** Holding the queued post until its file has followed. The device keeps no copy of an uploaded file, so with the old server gone the text would never go out.
