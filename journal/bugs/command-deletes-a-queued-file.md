# A command deleted a file that another process was queueing

Found by a model that tested the clients from outside. 0fc936e does not have this bug.

**How it showed.** `moot status` started while the app, offline, was queueing a post with a file. After a restart the post was given up, since its file was gone.

**Cause.** Each start deleted all waiting files if no work was queued. But a file is written before its post is.

**Fix.** A start lists the files first, and deletes those only if no other process has the community open.

**Test.** `command_deletes_a_queued_file` in `runtime/tests/files.rs`.

**Cost.** What a killed process left stays until some process starts alone.
