# A kill forgot the new write key

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** Killed within a second of a ban, a relay with `--carry` came back with the old key's share, and refused members' files.

**Cause.** A listing was answered at once and saved at the next upkeep, with no sync of the folder.

**Fix.** Its pass goes through the writer, which saves a change of rights before the `OK`, and before that of the rotation behind it. In a cluster the `OK` waits for the log.

**Test.** `shares::a_kill_does_not_forget_the_new_write_key`.

**Cost.** Two syncs on the writer for each change of rights.
