# An import during an upgrade renames a cluster (open)

Found by a model that tested the operator's tools from outside.

**How it shows.** `moot relay import` adds to the folder of a cluster on 0fc936e, before this release has started on it. The cluster then takes a new name, so sends exit with 3 and reads with 4 until the owner has been online.

**Cause**, from reading the code. Such a folder has no `followed`, so `has_lost` in `cluster/join.rs` ignores `is_diverged`.

No fix has been tried. Starting the process once before the import avoids it.
