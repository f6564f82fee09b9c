# Root's backup locked the relay out

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** After root had backed up a stopped relay, its start failed with "Permission denied".

**Cause.** Opening the store ran the engine's flushes, which made root's files.

**Fix.** A store that is only read has no worker. `import`, and a read that would have to make tables, refuse anyone but the store's owner.

**Test.** `a_backup_makes_no_file_in_the_relays_folder`, in `crates/relay/src/store/tests.rs`.

**Cost.** Root must run `import` as the relay's user.
