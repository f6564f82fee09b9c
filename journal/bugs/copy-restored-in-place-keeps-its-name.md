# Some copies of a store kept its name

**Found by.** A model that tried to break [the first fix](second-restore-keeps-the-store.md).

**How it showed.** A relay came back on a folder from before a ban, under its old name, and a member sent under the banned key. The folder was
(a) a copy put back over the original, (b) a copy from before the upgrade, or (c) the original, after a copy had served in its place.

**Cause.** (a) Overwriting the manifest keeps its inode. (b) A folder with no manifest yet was trusted. (c) Nothing in that folder has changed.

**Fix.** (a) The manifest also has the change time of `origin`, which the relay never writes and a copy does. (b) A folder of format 2 whose files were
changed after its last commit is a copy.

**Still open.** (c), as `former-store-is-trusted-again`: only a client can know, from a voucher for the later store on another relay. `e2e::a_former_store_is_not_trusted_again` is expected to fail. It has one relay, where nobody can know unless the operator deletes `manifest`.

Another model found three more ways: `rsync --inplace`, which leaves `origin` alone; plain `rsync` of a format 2 folder, which leaves `version` alone; and an export of such a copy, which cut the journal and so gave it a new date.
A manifest or journal whose change time is later than its date now marks a copy, and cutting keeps that mark. A copy of format 1, or one of format 2 that did not keep its dates or that 0fc936e has opened since, differs in nothing from an original, so no fix is possible.

**Test.** `a_copy_that_is_restored_in_place_does_not_keep_its_name` and `a_copy_from_before_the_upgrade_does_not_keep_its_name_and_the_original_does`, in `crates/relay/src/store/tests.rs`.

**Cost.** `chown -R` or `chmod -R` on the folder also gives it a new name.
