# A demotion left a closed role

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A queued demotion missed a role that its author had not seen. So did one given while the role was deleted (`restored-role-escapes-a-demotion`). One that was set aside still took the roles (`demotion-set-aside-still-takes-roles`).

**Cause.** The command was made into separate jobs from the view at typing, which leaves out deleted roles.

**Fix.** It is one command, `Dismiss`. `signing/steps.rs` works out what a command entails when it is signed, and its events are signed together. Deleted roles count. A role that an equal or a senior gave after it was queued is kept.

**Test.** `hostile::lost_powers::a_queued_demotion_takes_a_role`, `hostile::lost_powers::a_restored_role_does_not_escape`, `hostile::queued_work::a_demotion_that_is_set_aside`, `hostile::staff_properties::an_admin_who_loses_her_rank`.

**Cost.** An older program cannot read a home in which such a command is queued.
