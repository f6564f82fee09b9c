# Relays that never took files needed receipts

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** The relays had always run with `--file-storage-bytes 0`, and the owner was not in a private channel. Her first `servers set` waited 20 s and exited with 1. 0fc936e does not have this bug.

**Cause.** Our relay goes on serving its files when it takes no more, and a client could not tell whether it had any.

**Fix.** Such a relay says `holds_files` in its document. That is false only if its folder had never held one at its start. The count of bytes would not do, since it is zero until the first sweep, and after one that fails.

**Test.** `e2e::moved_files::fileless_relays_need_receipts`.

**Cost.** None. A relay of an earlier version, or one that is out of reach, may still hold files for all that a client knows.
