# A relay on a failing disk never answered again

**How it showed.** The disk stalled under load and then failed a write. The relay answered no more events, even when the disk was
well, and ignored SIGTERM.

**Cause.** A commit sleeps until the engine's worker has flushed, and the worker had died.

**Fix.** The writer waits before a commit, just below the limits at which the engine would, in a loop that notices the failure.

**Tests.** The story `relay/writer_hangs`.

**Cost.** Writes wait at three sealed memtables and not at four. Two of fjall 3.1's private numbers are copied.
