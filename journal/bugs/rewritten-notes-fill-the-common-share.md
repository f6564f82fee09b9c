# Rewritten notes filled the common share

**Found by.** A model that tested devices on a relay with `--carry`.

**How it showed.** Each rewrite of a device's record cost 1 KB for good, until its changes and links were refused.

**Cause.** A replaced event was never refunded.

**Fix.** Its successor pays only for what it adds. The whole cost is not refunded, since the relay does not know who paid it.

A cluster went on charging in full (`rewritten-notes-fill-a-clusters-share`), because its log keeps every version, and free rewrites would let anyone fill the brokers' disks. But anyone can already make a process append 8 KB of barriers a second.
So each process lets off that much of replaced bytes, and charges the rest. The log has the net cost, so all processes count alike.

**Test.** `rewritten_notes_do_not_fill_the_common_share`, in `shares.rs` and in `cluster/operating.rs`.

**Cost.** A stranger can add 0.7 GB a day more to a cluster's log through each process.
