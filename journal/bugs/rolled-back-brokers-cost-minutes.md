# Brokers that were rolled back kept a cluster down for minutes

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** The brokers were rolled back beside running processes. All processes were down for 78 s, and once for over 120. Nothing was lost.

**Cause.** A running process appends to the restored log before it notices. The brokers then give its producer id to a process that restarts, and Kafka's client fails for good with `OutOfOrderSequenceNumber`.
`Head::append` tried again for 60 s before the process exited.

**Fix.** It gives up at once on such an error. The next start gets another id.

**Test.** `brokers_that_are_rolled_back_to_before_the_processes_began_cost_no_minute`, in `crates/relay/tests/relay/cluster/operating.rs`. Without the fix a process waited in vain in three runs of three.
The older test of a rollback never shows it, since its processes have their ids from before the copy.

**Cost.** None.
