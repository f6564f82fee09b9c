# A topic with one replica was accepted

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** 100 events got `OK true`, and were on one broker.

**Cause.** Replicas were not counted, and Kafka acknowledges despite `min.insync.replicas`.

**Fix.** A process refuses fewer than three.

**Test.** `a_topic_with_one_replica_is_refused`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** None.
