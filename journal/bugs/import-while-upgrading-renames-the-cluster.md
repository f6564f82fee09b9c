# An import during an upgrade renamed a cluster

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** `moot relay import` added to the folder of a cluster on 0fc936e, before this release had started on it. The cluster then took a new name, so sends exited with 3 and reads with 4 until the owner had been online.

**Cause.** Such a folder has no `followed`, so only its last envelope can show that the log has lost nothing. After an import that may be an imported one, so it was not looked for.

**Fix.** An import first notes the last envelope in the file `diverged`.

**Test.** The end of `an_import_reaches_every_process`, in `crates/relay/tests/relay/cluster/operating.rs`. It was also played once on folders that 0fc936e had written.

**Cost.** None.
