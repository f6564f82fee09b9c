# A restore of only the changed files was not noticed

**How it showed.** A ban was queued, backed up and cancelled. `rsync` restored the backup, and the ban was signed.

**Cause.** A copy was noticed by the inode and change time of a file that never changed, so a tool that copies only what differs left it alone.

**Fix.** The state database now names that file and holds its inode and change time. The file is replaced by one of a new name in the commit that withdraws any work. A database from before then names a file that is gone or has been made again, whichever files came back with it. Going by the database's own inode was rejected: copying over a file keeps its inode.

**Tests.** `disk/restore_of_changed_files_signs_cancelled_ban`, and `disk/overwritten_database_signs_cancelled_ban`, in which no relay has heard of the cancellation.

**Cost.** `state.db` has format 5. An older one is upgraded, and an older `moot` refuses the new one. A cancellation takes two more syncs.
