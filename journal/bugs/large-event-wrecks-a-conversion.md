# A large event wrecked a conversion

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** An event of 1.1 MB failed it after the store was deleted, and its batch was appended 282 times.

**Cause.** Kafka's limit was neither raised nor checked, and a failure repeated the whole batch.

**Fix.** A new topic takes `--max-event-bytes`. Sizes are checked before the store is deleted, and when an event is published. Only failed records are sent again.

**Test.** `a_large_event_does_not_wreck_a_conversion`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** None.
