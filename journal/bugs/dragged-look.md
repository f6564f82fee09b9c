# One liar held the first message after every start for 30 s

**How it showed.** A relay showed one envelope of junk among the newest rotations. The client then [looked past it](crowded-out.md), and that relay answered with a forged envelope
twice a second and never ended. The message waited 30 s, against 20 ms without the junk.

**The cause.** Messages waited for the end of that search, and a search goes on for up to 30 s while any relay makes progress.

**The fix.** Once a majority has answered, the other relays get 2 s, as they do after a start.

**Test.** `hostile::crafty_staff::one_liar_cannot_drag_out`.

**The cost.** A liar can still add 2 s to that message. A relay that is more than 2 s slower than a majority is not heard in this search, as in [slow-holders](slow-holders.md).
