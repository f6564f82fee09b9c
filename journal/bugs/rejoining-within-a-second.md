# Joining again within the second of an admission failed

Found by `make test`.

**How it showed.** A member was admitted, banned and pardoned within one second. Her next `moot join` exited with 1, and asked for nothing.

**Cause.** Her device still took her for a member, so it dated the wish now. Her earlier admission, of the same second, then passed for its answer.

**Fix.** A new wish is dated after her last admission.

**Test.** The story `app/undo-drops-purge`, which failed so in 9 of 36 runs.

**Cost.** None.
