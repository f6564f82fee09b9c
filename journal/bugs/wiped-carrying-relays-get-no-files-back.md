# Wiped relays with `--carry` got no files back

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** Three relays named the community by its owner's key alone. They were wiped in turn while she was away and an admin's steward ran. The files were gone for good, and so was the chat that did not fit the common share.

**Cause.** A wipe loses the listings, and only a key in `--carry` could give the first again.

**Fix.** The owner leaves her signed word of who is staff on the relays that take passes, and staff show it: see [passes](../../docs/reference/passes.md#passes). It goes inside the pass, because the order of two envelopes is not promised, and a cluster logs passes.
An earlier relay ignores it.

Having `moot relays key` print all staff was rejected: it misses those who come later, and trusts those who go for good.

**Still open.**

- `old-appointments-spend-a-share`, which this fix brings. A wiped relay cannot tell old appointments from the newest, so removed staff can spend the share until honest staff connect. A removed key in `--carry` always could. Losing files after an ordinary fault was worse.
- `wiped-relay-waits-for-its-owner`: staff have nothing to show if they were appointed since the owner was last online with this release, or if no relay with `--carry` is left to fetch it from. The second needs a copy on their own disks, which was not built.

**Test.** `e2e::so_does_one_whom_the_operator_does_not_name_with_the_files` and `shares::the_owners_newest_appointments_count_until_she_lists_the_staff_herself`. Each has the expected failure of one open part.

**Cost.** For each connection of staff to such a relay, one search, and 90 bytes for each of the staff. At first [anyone could read the appointments](strangers-read-the-staff.md).
