# A deleted file stayed on its servers after a leave

Found by a model that tested the clients from outside.

**How it showed.** A member deleted a post offline, and then ran `moot leave`. The post went, but its file stayed on every relay, with no warning. `forget` then dropped the debt for good.

**Cause.** A command tended files only while it could send, and `forget` never looked at them.

**Fix.** A deletion needs no membership, so every command that has caught up makes it. `forget` tries once more, and is refused while a server gives no answer.

**Test.** `e2e::moved_files::leave_keeps_a_deleted_file`.

**Cost.** Beside a silent server, `forget` takes up to 15 s and needs `--force`.
