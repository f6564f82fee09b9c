# A log's loss went unnoticed

**Found by.** A model that tested a cluster from outside, on real brokers. Its other story was `restored-cluster-believes-old-positions`.

**How it showed.** The brokers came back on older disks. If no envelope was lost, or the process started on a backup, the store kept its name while offsets were reused. Resumed feeds missed envelopes, and 50 notes stayed on one process.

**Cause.** Only the store's last envelope was checked, and a backup did not say what it had followed.

**Fix.** The file `followed` names the last record of any kind that was read, and backups carry it. A process that has no such proof, and finds the log lacking something, begins a new history.

**Test.** `restored_torn_damaged_or_emptied_brokers_lose_nothing`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** One small `pwrite` for each record, and a sync each second.
