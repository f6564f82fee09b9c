# A stranger's copy of a rotation kept it from being passed on

**How it showed.** Two honest relays missed a rotation. A stranger gave them a copy under another key, so a member who checked them passed nothing on. The stranger then buried the copy
under junk. A sender who reached only those two and three liars sent under the old key.

**The cause.** Plain members took anyone's copy as proof that a relay held a rotation. Readers find a stranger's copy only among the newest two at the rotations address.

**The fix.** Everyone requires the signer's envelope, or a copy by staff, or else the copy that this client made itself.

**Tests.** `hostile::holding::a_member_does_not_take_a_strangers_copy_for_the_rotation`, and the story `history/strangers_copy`.

**The cost.** If the signer's envelope is gone from every relay and no staff are online, members do not count each other's copies, so each publishes its own.
