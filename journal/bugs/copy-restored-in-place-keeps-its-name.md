# Some copies of a store kept its name

**Found by.** A model that tried to break [the first fix](second-restore-keeps-the-store.md).

**How it showed.** A relay came back on a folder from before a ban, under its old name, and a member sent under the banned key. The folder was
(a) a copy put back over the original, (b) a copy from before the upgrade, or (c) the original, after a copy had served in its place.

**Cause.** (a) Overwriting the manifest keeps its inode. (b) A folder with no manifest yet was trusted. (c) Nothing in that folder has changed.

**Fix.** (a) The manifest also has the change time of `origin`, which the relay never writes and a copy does. (b) A folder of format 2 whose files were
changed after its last commit is a copy.

Another model found three more ways: `rsync --inplace`, which leaves `origin` alone; plain `rsync` of a format 2 folder, which leaves `version` alone; and an export of such a copy, which cut the journal and so gave it a new date.
A manifest or journal whose change time is later than its date now marks a copy, and cutting keeps that mark.

A copy that lost its dates, or that 0fc936e had opened, was thought to differ in nothing from an original. That was wrong: the engine writes `version` once, before the store is dated or takes an envelope.
One that has changed later marks a copy.

For (c), the server guide restores by moving the original aside, and a move leaves traces: see `store/traces.rs`. A folder that was moved since it last served takes a new name.
A note beside the folder would be exact, but the service may write nothing there.

**Still open.**

- `former-store-is-trusted-again`, if the original lay untouched. The relay and the returning member then hold the same bytes as if the relay had only been down, so no fix is possible short of a new name at each start.
  A file that is made in the folder after it was moved back wipes out the traces of the move, with the same result (`a-write-hides-the-move`).
  A voucher on another relay would add nothing, since that relay has the ban too. `e2e::nor_is_one_whose_folder_was_left_alone` is expected to fail.
- An earlier release's folder whose `version` was left alone, while its journal got an old content under a new date. That is how a write looks. And format 1 dated nothing.
  `nor_does_one_of_which_only_the_journal_was_put_back` is expected to fail.

**Later.** `former-store-is-trusted-again` is fixed by [notes outside the folder](../notes-outside-the-folder.md), and its test passes. The earlier release's folder stays open.

**Test.** `e2e::a_former_store_is_not_trusted_again`, and the tests of names at the end of `crates/relay/src/store/tests.rs`.

**Cost.** Moving the folder, `chown -R` or `chmod -R` also gives it a new name. So does the upgrade of a folder that was ever copied or given another owner.

## Format 1, and what is left

Format 1 dated no store, but its files have dates. So the two signs that need none of the store's now count for it too: a `version` that changed after the journal's last write, and a journal whose date was put back.
That finds copies by `cp -a`, `rsync -a` and `tar`. The test of formats 1 and 2 is `a_copy_from_before_the_upgrade_does_not_keep_its_name_and_the_original_does`.

What is left is a folder of 0fc936e or earlier whose journal came back with a new date, just before its one upgrade. In format 2 its `version` must also have been left alone.

| Option | Why not |
| --- | --- |
| Give every such folder a new name, or refuse it until its operator has spoken | Nearly all of them are whole. A healthy community on one relay would wait for its owner or its operator, though earlier folders must open unattended |
| Take a journal for a copy if it was born after its last envelope came | A copy that is written in place keeps its birth. And the test of stored formats unpacks its folders, gives each journal a new date, and needs them to keep their names. Those are this bug's very bytes |
| Have clients doubt an upgraded store once | They would wait in the same healthy case |

So the first would close it, at a price that we may not pay, and no rule on the folder alone can. It is the threat model's relay that is rolled back without a sign, with the same remedy. The earlier release would have kept the name on that copy too.

**A second opinion,** by a model that wrote none of this. **The argument holds, as a price.** The sound folder and the restored one are the same bytes, so any refusal also stops a healthy relay, once, at its upgrade from 0fc936e or earlier.
