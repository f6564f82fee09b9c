# A relay believed damaged files beside its store

**Found by.** A model that read the relay for what a client or a damaged file can make it do.

**How it showed.** With one flipped bit in `quotas`, the relay took the owner's later listings for outdated, so the old key kept the share. With one in `cluster`, a process served under another name or date than its peers.
A damaged event in `unlogged` was appended to the cluster's log for good, or stopped every start with an error that named no file.

**Cause.** Only the store, `manifest` and `followed` had checksums.

**Fix.** `quotas`, `cluster` and `joining` have one, and events that were set aside are verified again. Damaged quotas count from zero, and the others are refused by name. An earlier release's files are still read.

**Test.** `shares::a_flipped_bit_in_the_quotas_does_not_keep_members_from_their_share`, and `a_damaged_file_beside_the_store_is_named_and_not_believed` in `cluster/operating.rs`.

**Cost.** A conversion, or a rebuild from the log, checks each event's signature once more.
