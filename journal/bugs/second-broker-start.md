# A second `broker start` called a healthy log damaged

Found by a model that tested the operator's tools from outside.

**How it showed.** `scripts/broker start` on the folder of a running broker said that its log was damaged, and to empty the folder.

**Cause.** Batches that were appended after the check's dump looked like records behind a damaged one.

**Fix.** The script first looks at Kafka's lock, and says that the broker is already running. `cluster::operating` in the relay's tests asserts that.
