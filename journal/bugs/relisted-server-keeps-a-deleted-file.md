# A server that was listed again kept a deleted file

Found by a model that tested the operator's tools from outside.

**How it showed.** A server was retired and switched off, and a post was deleted. When the server was listed again it kept the post's file, with the author online.

**Cause.** Deletions were repeated only on servers that had answered one, and only for the keys that had deleted something. On the new server that was the copier's key, and not the author's.

**Fix.** If a retired server does not answer, the member's own key for that file is remembered, and the deletions are due there once it is in use again. It costs a write for each such file, and up to one more of the 2,000 remembered deletions.
A copy by another member is left to that member, who remembers it in the same way. `e2e::moved_files::relisted_server_keeps_a_deleted_file` tests it.
