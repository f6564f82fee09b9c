# A cluster's backup lacked acknowledged events

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** A backup of a process that had been paused exited with 0, and had 100 of 1,000 events.

**Cause.** It waited neither for the log nor for the writer.

**Fix.** It waits for a barrier and then for what is pending, and fails after 30 s.

**Test.** `a_backup_has_what_other_processes_acknowledged`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** One append.
