# A made-up rotation kept the former relays from being retired

**How it showed.** In the check under load, a banned moderator published a rotation without keys. Every later `relays set` ended with the public channels still owed.

**The cause.** The owner could not tell that from a real rotation whose keys had not come, and under which members may have talked. So she [signed no receipt](move-outruns-the-log.md).

**The fix.** After the copy she asks for [attestations](made-up-rotation-marks-pages.md) of each epoch that she could not open. If there are none, she signs for the former relays that answered that question.

**Tests.** `hostile::whole_pages::a_rotation_that_former_staff_make_up_does_not_hold_up_a_move`, and `hostile::attestations`.

**The cost.** One more search in such a move. A member who attests falsely holds the move until they are purged.
