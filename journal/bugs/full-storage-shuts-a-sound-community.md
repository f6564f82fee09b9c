# Full storage shut a sound community, and allowed no backup

**Found by** a model that tested the static site in real browsers.

**How it showed.** The app could not open it, and advised deleting it. "Save backup" failed too (`no-backup-when-storage-is-full`).

**Cause.** Opening insisted on spare files. A backup was dropped if it could not be noted.

**Fix.** A stored community opens without spare files, and a backup is handed over regardless. Deletion is offered only for damage.

**Test.** `site/storage.spec.ts`.

**Cost.** None.
