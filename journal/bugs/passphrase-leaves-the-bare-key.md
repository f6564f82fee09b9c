# A passphrase left the bare key in the browser

**Found by** a model that tested the static site in real browsers.

**How it showed.** After a passphrase was set, a live file of the site's storage still held the `nsec`.

**Cause.** The profile is a row of `/files.db`, whose write-ahead log keeps earlier versions of pages, and a worker never closes it.

**Fix.** `erase_replaced_files` rebuilds that database and truncates its log, whenever the key is replaced and at every start. `secure_delete` alone would not clean homes that exist.

**Test.** `site/storage.spec.ts` searches a real profile.

**Cost.** A few syncs of a file of some kilobytes at each start.
