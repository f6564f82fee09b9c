# A made-up rotation keeps the former relays from being retired

**This bug is open.** It is the price of [not copying by an incomplete log](bug-move-outruns-the-log.md).

**How it showed.** In the check under load, a banned moderator published a rotation without keys. Every later `relays set` ended with the public channels still owed.

**The cause.** The owner cannot tell that from a real rotation whose keys have not come, and under which members may have talked. So she signs no receipt.

**What was done.** Ignoring such rotations would lose real messages without a word, which is worse. The command now says that everything else has been copied, so the owner
knows how little `--anyway` gives up. A fix would need evidence that nobody ever had the key, which readers lack too.

**Test.** `hostile::whole_pages::a_rotation_that_former_staff_make_up_does_not_hold_up_a_move`, which is expected to fail.
