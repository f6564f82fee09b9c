# The brokers' check missed damage, and refused torn writes

**Found by.** A model that tested a cluster from outside, on real brokers. Its other story was `torn-write-keeps-brokers-down`.

**How it showed.** A flipped bit in a batch's length passed, and the broker cut half its log. Zeros after the last batch kept all three down.

**Cause.** The check looked only for `isvalid: false`, and took the dump tool's failure for damage.

**Fix.** `scripts/broker_checks.py` finds where the valid batches end. It is damage if another batch begins after that, or if Kafka has noted a later offset as acknowledged.

**Test.** `restored_torn_damaged_or_emptied_brokers_lose_nothing`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** A broker's machine needs Python.
