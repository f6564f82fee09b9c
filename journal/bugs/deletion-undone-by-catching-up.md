# Catching up undid a deletion

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** With `--max-deleted-entries` raised, a process that caught up served 20 deleted events.

**Cause.** Catching up and `import` used the default limit.

**Fix.** The limit applies only where an event is first taken.

**Test.** `catching_up_does_not_undo_a_deletion`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** None.
