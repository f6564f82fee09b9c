# One missing file deleted a whole table

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** Without the 25 bytes of `keyspaces/2/current`, a start deleted every envelope and was healthy.

**Cause.** The engine takes such a folder for one that it had not finished making.

**Fix.** The folder is checked before the engine sees it: [the design](../a-store-proves-itself.md).

**Test.** `whichever_file_is_flipped_cut_or_deleted_nothing_is_lost_in_silence` and `a_missing_marker_fails_a_backup_and_an_export_which_still_gives_every_event`, in `crates/relay/src/store/tests.rs`.

**Cost.** Fourteen small reads at a start.
