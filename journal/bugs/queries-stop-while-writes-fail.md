# Queries stopped while writes failed

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** On a disk that reported room and took no writes, 1 of 30 queries was answered.

**Cause.** The readable engine was dropped before a new one failed to open.

**Fix.** The journal is tried with a write first.

**Test.** The story `relay/queries_stop_while_writes_fail`.

**Cost.** None.
