# `moot dms` is incomplete after leaving (open)

Found by a model that tested the clients from outside.

**How it shows.** After `moot leave`, `moot dms` exits with 4 while every relay is up.

**Cause.** Choices, notes and new messages come by streams that only a member opens, so `Direct::knows_all` never holds. The doubt is true of a device that was away before the leave, but nothing ends it.

No fix has been tried. One would have to search for all three, and first get the keys of the rotations that the device missed. Dropping the doubt alone would give wrong answers.

**Test.** `e2e::direct::dms_are_listed_in_full_after_leaving`, expected to fail.
