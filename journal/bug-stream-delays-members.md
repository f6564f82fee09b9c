# A moderator's steady stream delays members on slow lines

**This bug is open.** It is what is left of [the steady stream](bug-steady-stream.md).

**How it showed.** On stock relays, a moderator publishes 15 KB a second. A senior can now remove her, but a member on a line of 1 Mbit/s falls behind meanwhile, and gets that removal late.

**The cause.** Every stock relay sends its own copy of each event, and a member cannot stop reading a sitting moderator, who may sign a ban.

**What was tried.** Nothing beyond the fix for the senior who signs the removal.

**Test.** `hostile::stock_tricks::a_member_on_a_slow_line` is expected to fail.
