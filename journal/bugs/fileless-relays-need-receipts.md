# Relays that never took files need receipts (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** The relays had always run with `--file-storage-bytes 0`, and the owner was not in a private channel. Her first `servers set` waited 20 s and exited with 1. 0fc936e does not have this bug.

**Cause.** By reading, `check_may_hold` in `files/servers.rs` takes such a relay for one that may hold files.

**Still open.** No fix has been tried, and there is no test.
