# A store proves that it is whole

**Problem.** A model that tested the relay from outside damaged one file at a time. The relay lost up to 8,400 of 8,450 acknowledged
envelopes, kept its name and called itself healthy. Clients take a store with a known name at its word, so such a loss can also hide a ban.
The engine treats whatever it cannot read as unfinished work, and nothing outside it said what should be there.

**Rule.** A store serves under a name only while it holds all that was acknowledged under it.

## What was chosen

- Every commit carries a **stamp**: a running count, and for each table the sequence number that it must have reached before and after.
- The file `manifest` has the last stamp. It is overwritten before each `OK`, and synced once a second.
- `store/check.rs` reads the folder before the engine does. Counts must follow each other through the journals and reach the manifest's.
  Tables must have flushed all that the journals do not reach back to. Each table's list of files must match its checksum.
- The manifest also has its own inode and time of creation, and the change time of the empty file `origin`, as they were when the store took its name. Any other store is named and dated
  when it first serves. That one rule covers backups, imports, mirrors, copies and a lost manifest.
- A damaged store is refused, and not mended in place. `export` then reads each file by itself and keeps what has a valid signature.
- `folder.rs` is the one place that opens a folder, and knows what a cluster leaves in it.

## What was not

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| Sync the manifest with each commit | A second sync for each `OK`. It would only add the case of a power cut together with damage to the last second's commits |
| A running count as a key in every table | The envelope log is written in key order, so its files are moved and not rewritten. A fixed key would make each overlap all the others. Only a commit that merely removes from a table writes one |
| Check after the engine has opened | It has by then cut the journal or deleted a table, and its first flush covers the hole |
| Start a damaged store under a new name | Its tables would disagree. An id without its envelope, or an envelope in no list, is not mended by a refill |
| Parse the tail for later commits, as before | Strangers choose those bytes. It remains only for folders with no manifest, and passes over the torn commit's values |

A wrong guess: that the engine verifies its lists of files. It writes their checksums and never reads them, and deletes each file that a damaged list leaves out.

## Cost

Each commit has one more small item and one more `pwrite`. A busy relay makes one more sync a second. A start checksums the journal once more.
The folder is format 3, which earlier releases refuse. A folder that is moved to another disk looks restored, so members refill it and vouch for it.

Still unseen: a snapshot that is rolled back in place, and a journal that was cut exactly between commits, or deleted, while it had only an earlier release's commits.
Damage inside a table is seen when it is read, and not at the start.
