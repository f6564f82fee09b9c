# A process with an empty folder vouched for restored brokers

**Found by.** A model that tried to break [the fix for restored clusters](rolled-back-cluster-keeps-its-name.md).

**How it showed.** The brokers were put back from before a ban, and a process with an empty folder started first. It served under the old name, and the others took its word.

**Cause.** Only a folder that was a copy had to wait for a process that serves. An empty one knows even less.

**Fix.** One rule for every folder, in `cluster/join.rs`. The log keeps its name only if the folder is an original that the log bears out, another process serves, or the history
begins while this process watches. A folder counts as an original only from then on, so a start that is cut short proves nothing at the next one. The 10 s now leave out any time in which the brokers are away,
and a copy's store is no longer built again.

A model that tried to break this killed a process while it rebuilt its store, which then counted as empty (`killed-rebuild-renames-the-cluster`). The file `joining` now says that this very folder had vouched. `an_import_reaches_every_process` plays that.

**Test.** The end of `a_cluster_that_may_have_been_rolled_back_takes_a_new_name`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** A cluster whose processes keep no folders is renamed at each full stop, and members refill it. That is why this was first rejected. But nothing tells such a stop from a restore.

An original that was stopped before the brokers were copied still vouches. That is `former-store-is-trusted-again`: [no fix is possible](copy-restored-in-place-keeps-its-name.md).
