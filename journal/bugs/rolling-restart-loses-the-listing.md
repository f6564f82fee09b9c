# A rolling restart lost a listing

Found by a model that tested the operator's tools from outside.

**How it showed.** `--carry` was added one process at a time. The second never learnt who the members were, and charged them to the common share.

**Cause.** It read the listing while it did not carry the community, dropped it, and resumed past it.

**Fix.** A process that carries a community that its file of quotas lacks reads the log's listings again.

**Test.** `a_process_that_begins_to_carry_a_community_has_its_earlier_listing`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** One reading of the whole log at the first start after a community is added.
