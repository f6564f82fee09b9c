# Sitting staff can slow every start with false dates

This bug is open.

**How it showed.** After 300 bans, a moderator marked the log as packed with a date of 0. At 200 ms of lag, a member's first send after a start then took 13 s and not 4.6 s.
A moderator's 520 bans that were dated far ahead made it take 9.6 s, and 0.8 s once she was banned.

**The cause.** [The search for buried removals](bug-uncited-at-start.md) lists all that is dated after the last mark, 16 at a time, and sends wait for it. It stops after 32 searches.

**What was tried.** Nothing in code, beyond [not believing former staff](bug-false-marks.md). Taking the latest date of any mark would end the first case, but no honest pack could then replace a mark that is dated ahead, and that one hides bans.

**Test.** `hostile::false_marks::nor_while_she_sits` is expected to fail. It shows the first case.
