# A conversion stranded a relay's files

Found by a model that tested the operator's tools from outside.

**How it showed.** Only the converted process had them, so downloads failed at random, deletions left them, and a move gave them up.

**Cause.** A cluster takes no files, and nothing looked for those that were there.

**Fix.** A folder that has files is not converted, and the error says how to move them.

**Test.** `a_relay_with_files_is_not_converted`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** The operator has to wait for the owners, or give the files up by moving the folder away.
