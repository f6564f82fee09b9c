# An admin who resigned or was lowered kept her roles' channels

**Found by.** A model that read the documents for limits that stood in for fixes.

**How it showed.** She kept the member roles that making their channels had given her.

**Cause.** Only `demote` took roles.

**Fix.** A lowering, a resignation, a steward's demotion and the deletion of a staff role take the closed roles that she has only by her own hand and can no longer give. Roles that others gave her did not come with the rank, and stay.

**Test.** `hostile::lost_powers::an_admin_who_is_lowered_or_resigns`.
