# A hard link renames a relay's store (open after a crash)

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** After `cp -al data x`, the untouched original took a new name at its next start, so members treated it as wiped.

**Cause.** A new link moves the change times of `origin` and `manifest`, by which [a relay knows a copy](copy-restored-in-place-keeps-its-name.md).

**Fix.** A running relay knows its last commit, so it takes note of the new times within a second. One that stops leaves the file `stopped`, which names its own inode and time of creation, and the last commit.
The next start deletes it, and no copy can bring it back. So while it is there, the store lacks nothing. The same now goes for `chown -R` and `chmod -R`.

A model that tried to break this moved the files out, served a copy, and moved them back, which kept the name (`seal-survives-a-move-of-the-contents`). So `stopped` counts only while no entry of the folder has changed:
see `a_stopped_store_whose_files_were_moved_aside_loses_its_name`.

Going by the number of links was rejected: a link would then hide a restore.

**Still open.** After a crash there is no such file, and a link leaves the same dates as `cp -a` of an older copy. The relay takes the safe side. So it does on a file system that keeps no times of creation.

**Test.** `a_copy_by_hard_links_leaves_the_original_its_name`, whose end is expected to fail, and `links_do_not_hide_a_restore`, in `crates/relay/src/store/tests.rs`.

**Cost.** Two `fstat` calls a second.

**Later.** A relay that has [its notes](../notes-outside-the-folder.md) keeps its name after a crash too. The expected failure is that of a store without them.

**Later still.** [Notes bless no folder any more](../notes-outside-the-folder.md#notes-only-accuse), so this holds with them too.
