# A post that never went out left its file on the servers

Found by a model that tried to break [an earlier fix](cancelled-posts-edit-goes-out.md).

**How it showed.** A waiting post was deleted while a server was down, and that server kept its file. A post that was cancelled, or refused and then dismissed, left its file on all of them.

**Cause.** Only a stored post's files were owed a deletion. A waiting post's were asked for once, and only if it was deleted or its upload had not ended.

**Fix.** The outbox's list of a post's uploads stays on the disk until they are among the [deletions that are repeated](deleted-file-comes-back.md), and every server is due to be given them.

**Tests.** `a_post_that_never_goes_out_takes_its_file_off_a_server_that_was_down` and `so_does_a_refused_one_that_is_dismissed` in `runtime/tests/files.rs`.

**Cost.** None. A post that may have gone out keeps its files on purpose, unless it is deleted: readers may have it.

**What the first fix broke**, found by a model that tried to break it.

- `cancelled-file-slows-every-command`. They were treated as a stored post's, so each command warned of an absent server, and waited 5 s for one that hung. The repeated deletions do neither.
- `cancel-after-upgrade-deletes-a-saved-posts-file`. A post with no stored sealing was taken for unsent, but 0fc936e stored none. Its records keep their files. The test is in `hostile::slow_mode`.
- `cancelling-a-second-send-deletes-the-first-posts-file`. A second device sent a record whose first post it had not seen, and cancelled that. A file that the sending process had not packed itself is kept. The test has that name, in `runtime/tests/files.rs`.
