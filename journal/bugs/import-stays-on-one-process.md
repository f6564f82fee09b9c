# An import stayed on one process

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** Notes that were imported into a stopped process never reached the log, and went with its disk.

**Cause.** Its last envelope still matched the log.

**Fix.** `import` marks a cluster's folder, so the next start appends what the log lacks.

**Test.** `an_import_reaches_every_process`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** That start builds the store again.
