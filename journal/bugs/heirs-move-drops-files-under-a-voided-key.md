# An heir's move dropped the files that were posted under a thief's key

Found by a model that tested the owner's and operator's tools from outside.

**How it showed.** A thief with a second owner's key banned a member, another posted a file, and the banned one took the community. His later `relays set` exited with 0, and left the file behind.

**Cause.** Only rotations that count were asked about, to tell whether the copier has every key. So posts that he could not open passed for junk.

**Fix.** A void rotation is asked about too, if a link leads to it or [an owner made it](heirs-retire-drops-posts.md). The change then waits for the receipt of someone who can read those posts, [as it does for early keys](heirs-move-drops-earlier-files.md).

**Test.** `e2e::moved_files::heirs_move_drops_files_under_a_voided_key`.

**Cost.** Such an heir's changes of servers or relays each take `moot servers copy` by one of the staff who has every key, or `--anyway`.
