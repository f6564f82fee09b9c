# A deleted file outlasted a move, a closed store and a restored backup

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. `delete` exited with 0 each time, and a relay went on serving the file.

**Cause.** Only the copier's home could delete a copy. A relay that takes no more files was not asked. Nothing repeated a deletion.

**Fix.** Copies are made under a key that the copier and the author share. Our relay is asked whether or not it takes files. A home repeats its last 2,000 deletions on a relay that names a new store.

**Tests.** `e2e::moved_files::moved_file_outlives_its_deletion_and_a_closed_store_keeps_it` and `restore_brings_back_a_deleted_file`.

**Cost.** Up to 128 KB in each home, which open no file.

**The second fix.** A server that is no relay, or a disk that is rolled back in place, names no new store. So deletions are repeated after each restart that a relay tells of, at a lasting client's start for other servers, and in any case daily.
A round notes how far it has got, so short commands finish it between them. Asking only after the newest deletions would not do: a backup brings back whatever was uploaded before it and deleted after it.
The test is `e2e::moved_files::a_disk_that_is_rolled_back_in_place_brings_back_a_deleted_file`.

**Its cost.** Two requests for each remembered deletion and server, each day. After a restart, 40,000 members spread theirs over 800 s. A server that hangs keeps one command in ten minutes for 5 s.
