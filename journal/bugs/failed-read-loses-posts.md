# A read that failed lost stored posts

Found by the model that mended [the panic on a failed read](read-error-panics.md), in SQLite's source.

**How it showed.** For a moment the last quarter of `messages.db` could not be read. The app called the file damaged, and advised deleting it. Afterwards it had 25 of 40 posts. Those that the relays no longer keep would be gone for good.

**Cause.** SQLite turns `EIO` into `SQLITE_CORRUPT`, and a damaged archive is rewritten without the rows that cannot be read.

**Wrong guess.** That failing every read would show it. The rewrite then fails too, and nothing is lost. A second was to change `errno` by reading from no file, which saves a dependency. The story's own `pread` fails that with `EIO` too, and CI caught it.

**Fix.** `crates/sqlite` replaces SQLite's `pread`, so that such a read fails as any other does.

**Test.** The story `disk/failed_reads_pass_for_damage`.

**Cost.** A sector that stays bad now gives "disk I/O error" until the file is copied or deleted, where the archive used to be rewritten around it.
