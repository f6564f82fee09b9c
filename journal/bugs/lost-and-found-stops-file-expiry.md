# `lost+found` stopped the expiry of files

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** With `files` as a volume of its own, nothing expired, the quota counted from zero, and backups failed.

**Cause.** Sweeps and copies ended at the first folder that they could not read.

**Fix.** Both visit only our own folders, and a sweep goes on after an error. Free room is measured on that volume. A sweep also looks at a file's date again as it deletes it, in case it was just uploaded.

**Test.** The test in `files/shelf.rs`.

**Cost.** None.
