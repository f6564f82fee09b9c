# A former member's reads lacked public posts from her own time

Found by a model that tested the clients from outside.

**How it showed.** A device was away through a rotation and two public posts, and its member then left or was kicked. On that device `read`, `search` and `export-history` exited with 0 without the posts.

**Cause.** `missing_keys::left_unopened` names the keys that an outsider was entitled to and has not opened. It passed over the community's own scope.

**Fix.** It covers every scope. A page opens those keys from their wraps, and is incomplete if it cannot.

**Test.** `hostile::filled_gaps::a_former_member_reads`.
