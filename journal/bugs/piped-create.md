# A pipe lost the recovery key

Found by a model that tested the clients from outside.

**How it showed.** `moot create ... | head -1` deleted the key, which nobody had seen.

**Cause.** A write to a pipe succeeds whatever its reader does.

**Fix.** Text output counts as seen only in a terminal or a file. Otherwise the key stays until `moot owner key`. With `--json` the caller has asked for it, as before.

**Test.** `e2e::owner::a_recovery_key_that_went_into_a_pipe`.
