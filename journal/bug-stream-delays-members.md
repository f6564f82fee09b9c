# A moderator's steady stream delayed members on slow lines

It is what was left of [the steady stream](bug-steady-stream.md).

**How it showed.** On stock relays, a moderator published 15 KB a second. A senior could remove her, but a member on a line of 1 Mbit/s fell behind meanwhile, and got that removal late.

**The cause.** Every stock relay sends its own copy of each event, and a member cannot stop reading a sitting moderator, who may sign a ban.

**The fix.** A member counts those copies for each of the staff. Beyond 32 KB a second and a burst of 512 KB, it takes her out of her rank's stream, and asks one relay a second for her newest events instead.
Her rotations are still listened to and synced on every relay, unless she floods their address with junk. A stream among keys counts as junk, as a stranger's does. A member who is already behind connects afresh, which drops the queues.
It ends five minutes after her last event. The code is `crates/client/src/busy_staff.rs`.

At first the member fell behind again within seconds, because its own comparison of the log downloaded her stream from every relay. It now begins none during that time.

**Tests.** In `hostile::stock_tricks`: `a_member_on_a_slow_line`, the two `so_she_has_*`, and `a_member_still_follows`.

**The cost.** Nothing with fewer than two stock relays. Otherwise a member checks one more signature for each live envelope by staff, and sends one request a second while someone is that busy.
That one's bans then come a second late, and a second more for each liar or other busy author. It has not been played on real processes.

**What is left.** Real rotations [must always be heard](bug-busy-staff-go-unheard.md), so by reading a stream of those still fills a line. And each key has an allowance of its own, so an admin can do the same with many appointees. Staff must read everything before they sign, so a stream still delays those of them who are on slow lines and are not removing her (`so_has_an_admin`, expected to fail).
