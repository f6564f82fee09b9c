# Rewritten notes filled the common share

**Found by.** A model that tested devices on a relay with `--carry`.

**How it showed.** Each rewrite of a device's record cost 1 KB for good, until its changes and links were refused.

**Cause.** A replaced event was never refunded.

**Fix.** Its successor pays only for what it adds. The whole cost is not refunded, since the relay does not know who paid it. A cluster still charges in full, because its log keeps every version, and free rewrites would let anyone fill the brokers' disks. That is open, as `rewritten-notes-fill-a-clusters-share`, with an expected failure in `cluster/operating.rs`.

**Test.** `shares::rewritten_notes_do_not_fill_the_common_share`.

**Cost.** None.
