# A paused export blocked backups

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** While `moot relay export | less` was open, every backup failed.

**Cause.** One thread wrote to one pipe at a time.

**Fix.** Each has a thread.

**Test.** `transfer::a_paused_export_does_not_block_backups`.

**Cost.** None.
