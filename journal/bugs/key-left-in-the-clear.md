# The key was left in the clear

**How it showed.** A command was killed while it wrote `profile.json`. Its draft stayed, with the bare key, even after `moot passphrase`. Also, the app stored a key with no passphrase when it restored a backup that had one.

**Cause.** Nothing removed the drafts of a process that had died. The app used the backup's passphrase only to open the key.

**Fix.** Every writer of the profile holds its lock, and first removes any draft. Opening a home removes them too, which cleans up after earlier versions. A key that the app imports under a passphrase stays under it, as with `moot init --import`. Removing a file does not erase its blocks, so a key that was once on a disk in the clear may still be found by reading the raw disk.

**Tests.** `disk/key_left_in_the_clear`, `a_draft_with_the_bare_key…` in `crates/runtime/tests/home.rs`, and "a key that is restored…" in `web/tests/untrue.spec.ts`.

**Cost.** After restoring a backup, the app asks for its passphrase at each start, until that is switched off in the settings.
