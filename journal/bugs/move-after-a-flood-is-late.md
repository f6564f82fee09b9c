# A move after a wipe did not retire its old relays

Found by the check under load, seed 13072.

**Cause.** The wipe had lost some files, and a file counts as lost only once every server has said so. The flood has no part in that. The check's stock relays called themselves ours and answered 404 to everything, which passes for an outage. That was the check's fault, and is mended.
The seed still breaks `move_completes`: a server is then "too slow" for such a file, probably one of the two that lie to the end. Its incomplete reads were not traced.

A server that does not answer may hold the last copy, and going on without it once turned an outage into a loss. It is safe only for a server that stays in use.

**Fix.** A change goes on once every server that goes has said that it lacks the file, since retiring those then loses nothing. The file is not counted as lost, and `moot servers copy` still fails on it. The seed was not played again.

**Test.** `e2e::moved_files::a_lost_file_and_a_server_that_is_down`.
