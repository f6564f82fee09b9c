# A cluster hid that it had begun as a backup

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** Reads exited with 0 without the posts since the backup, after a restored relay was converted to a cluster, or a cluster's first process started on a single relay's backup.
After a whole cluster was restored, only the process that had started on the backup gave its date, so the same read exited with 4 or 0 by who answered.

**Cause.** The date lay in one process's folder, and a first history never counted as restored. 579aebf5 had hidden the date in that case.

**Fix.** The process that proposes a history logs whether it is restored, with its backup's date. Every process states what the log says, and keeps it in the file `restored`.

**Test.** `every_process_gives_the_date_of_the_backup_that_the_cluster_began_as`, in `cluster::operating`.

**Cost.** One more kind of record in the log, which 0fc936e cannot read. It cannot read the others of a conversion either.
