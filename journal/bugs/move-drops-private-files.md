# A change succeeded without the files of private channels

**How it showed.** Found by a model that read the documents and the code. `servers set` and `relays set` exited with 0 and printed a note.

**Cause.** Nothing told the owner whether a member had copied those files.

**Fix.** Members copy them unasked and publish a receipt. The old servers stay former ones, and are read, until each private channel has one.

**Tests.** `e2e::moved_files::move_drops_private_files`, `e2e::files::files_follow_a_change_of_relays_or_of_servers`.

**Cost.** Such a change exits with 1 until a member of each channel has been online with this version. A change of servers takes two entries in the log.

**What is left.** The owner cannot check a member's receipt. `a_false_receipt_retires_no_server` in `runtime/tests/files.rs` is expected to fail.

**Why no check can tell.** Take a channel with no files whose one online member is honest, and one with a file whose one online member lies. The owner cannot open the posts, and servers do not list files by channel, so she sees the same in both.
Whatever lets the first change finish lets the second. Waiting for every member would refuse nearly every honest change, and asking for the hashes proves only that those were copied. Each author's own device copies her files whatever receipts there are, for as long as the old servers run.

**How it ended.** That argument missed that the author can name her files when she posts. [File notes](../file-notes.md) let the owner check each hash herself, and the test is a plain assertion. Files from earlier releases still rest on a member's word.
