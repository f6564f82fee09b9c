# A blocked member went on writing by edits, and search went by a text that was not shown

**Found by** models that tested messages from outside.

**How it showed.** Xan edited his first message after Ana had blocked him, and she read the new words. And after an edit that came with a mark, `read` showed "friday" while search found the post only by "monday". Search never found a file's name.

**Cause.** An edit overwrote the post's text on arrival, so a block could not bring the old one back. A marked edit was applied only at reading, so the index lacked it.

**Fix.** `store/versions.rs`. A post's row keeps its first text, and each reading picks the last edit that the log does not rule out. Every version is indexed with the files' names, and a match counts only for the version shown. A row that an earlier format has overwritten gets its first text from the next copy that comes, and is blank until then if no edit counts.

**Test.** `store::tests::verdicts`.

**Cost.** The index is built again at the first search after the upgrade. An edited post's first text stays on the disk until the post is deleted.
