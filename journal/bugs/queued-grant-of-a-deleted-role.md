# A queued grant gave a role that had been deleted

**How it showed.** An admin's grant waited on her disk while the owner deleted the role. It was then signed, with the role's old rank and permissions. The same happened if the role had only been weakened.

**Cause.** The role was looked up only when the command was given.

**Fix.** It is looked up again at signing, and the grant is set aside if the role is gone, or has less than the grant would give. That holds for `reissue` too.
A grant that only lowers its holder is exempt, or the holder could escape it by deleting the role.

**Tests.** `disk/queued_grant_of_a_deleted_role`, and in `hostile::queued_work`, `a_queued_grant_gives_no_permission_that_its_role_has_lost` and `staff_cannot_make_their_own_queued_lowering_lapse`.

**Cost.** None.
