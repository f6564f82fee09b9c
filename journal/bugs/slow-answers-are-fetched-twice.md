# On full lines, the log and keys were fetched twice

**Found by.** A model that traced members of Old Harbour on 25 machines.

**How it showed.** Repeats rose from 13 to 170 Mbit/s as the lines filled. Three relays replayed the log to one member who had reconnected.

**Cause.** A second relay was asked after a fixed 30 or 250 ms, however slow all of them were. And the primary may change with each relay that connects, and each resumed its feeds with whole envelopes.

**Fix and cost.** See [repeats and frames](../repeats-and-frames.md#what-was-changed). Queues of well over a second still bring repeats.

**Test.** `repeats::*` in `crates/pool/tests/pool`.
