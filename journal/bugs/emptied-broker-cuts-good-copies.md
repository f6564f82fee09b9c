# An emptied broker could cut the good copies

**Found by.** A model that read the documents' limits.

**How it showed.** Only the guide kept an operator from starting an emptied broker while none led. Kafka then elects it, if it was the last to lead, and a new process gets 0 of 20 events. A first test emptied the broker that had led before the crash, and passed without the fix: Kafka hands the lead on as it notices each crash.

**Cause.** Nothing checked.

**Fix.** A broker that has never run waits until another leads, or until both others tell it that they are empty too. A check in `format` was rejected: while the others are down, it cannot tell a new cluster from an old one.

**Test.** `restored_torn_damaged_or_emptied_brokers_lose_nothing`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** A new cluster starts only once all three brokers have been started.
