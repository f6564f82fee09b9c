# What an undo leaves

**The problem.** After undoing a rogue's bans, the app said "Undid". Each victim still needed an invite, and had lost her role and private channels.

**Putting them back** is possible, since staff can sign an admission without a request. We did not build it. A stolen key's period also holds its owner's honest bans,
and an undo would then hand those spammers the key unasked. Private channels need one of their own staff besides.

**So an undo lists what is left**: for each victim the invite, role, channels and revoked links, and then who is still banned, and whom the rogue admitted. The list follows from the present log,
so planning the undo again gives what is still to do.

Writing it showed three more faults. Undoing a promotion also ended the role from before it. Undoing the making of a role left its holders their powers.
And "Restore 1 of the settings" could mean deleting a channel, so each change is now named. `hostile::undoing` tests them.
