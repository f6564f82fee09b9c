# A cluster that was restored whole kept its name

Found by a model that tested the operator's tools from outside.

**How it showed.** Brokers and processes were put back from before a ban. A member then sent under the old key, and the banned account read it. Deleting `manifest` did not help.

**Cause.** A process took the name from the log alone, and a restored log agrees with a restored folder.

**Fix.** A process marks its folder as a single relay does. On a copy it listens for 10 s for the barriers of a process that serves. If none does, nobody can vouch for the log, and it begins a new generation.

Renaming at every start on a copy was rejected: restoring one machine would restart all.

A process on an empty folder still served at once: see [that bug](empty-process-vouches-for-a-restored-log.md).

**Test.** `a_cluster_that_may_have_been_rolled_back_takes_a_new_name`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** Restoring a cluster's only running process takes 10 s longer, rebuilds its store and renames the relay.
