# Some copies of a store kept its name

**Found by.** A model that tried to break [the first fix](second-restore-keeps-the-store.md).

**How it showed.** A relay came back on a folder from before a ban, under its old name, and a member sent under the banned key. The folder was
(a) a copy put back over the original, (b) a copy from before the upgrade, or (c) the original, after a copy had served in its place.

**Cause.** (a) Overwriting the manifest keeps its inode. (b) A folder with no manifest yet was trusted. (c) Nothing in that folder has changed.

**Fix.** (a) The manifest also has the change time of `origin`, which the relay never writes and a copy does. (b) A folder of format 2 whose files were
changed after its last commit is a copy.

**Still open.** (c), as `former-store-is-trusted-again`: only a client can know, from a voucher for the later store on another relay. `e2e::a_former_store_is_not_trusted_again` is expected to fail. It has one relay, where nobody can know unless the operator deletes `manifest`. Nor is a copy seen if it is of an earlier
format, or is of format 2 and did not keep its files' dates, or is put back by a tool that writes only changed files, and those in place.

**Test.** `a_copy_that_is_restored_in_place_does_not_keep_its_name` and `a_copy_from_before_the_upgrade_does_not_keep_its_name_and_the_original_does`, in `crates/relay/src/store/tests.rs`.

**Cost.** `chown -R` or `chmod -R` on the folder also gives it a new name.
