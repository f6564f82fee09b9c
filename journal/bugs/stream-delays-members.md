# A moderator's steady stream delayed members on slow lines

It is what was left of [the steady stream](steady-stream.md).

**How it showed.** On stock relays, a moderator published 15 KB a second. A senior could remove her, but a member on a line of 1 Mbit/s fell behind meanwhile, and got that removal late.

**The cause.** Every stock relay sends its own copy of each event, and a member cannot stop reading a sitting moderator, who may sign a ban.

**The fix.** A member counts those copies for each of the staff. Beyond 32 KB a second and a burst of 512 KB, it takes her out of her rank's stream, and asks one relay a second for her newest events instead.
Her rotations are still listened to and synced on every relay, unless she floods their address with junk. A stream among keys counts as junk, as a stranger's does. A member who is already behind connects afresh, which drops the queues.
It ends five minutes after her last event. The code is `crates/client/src/busy_staff.rs`.

At first the member fell behind again within seconds, because its own comparison of the log downloaded her stream from every relay. It now begins none during that time.

**Tests.** In `hostile::stock_tricks`: `a_member_on_a_slow_line`, the two `so_she_has_*`, and `a_member_still_follows`.

**The cost.** Nothing with fewer than two stock relays. Otherwise a member checks one more signature for each live envelope by staff, and sends one request a second while someone is that busy.
That one's bans then come a second late, and a second more for each liar or other busy author. It has not been played on real processes.

**Staff.** Staff must read everything before they sign, so they now do the same only for what no honest client publishes: envelopes that do not open. The first two stewards go on comparing the log.
Test: `so_has_an_admin_on`. Such an author's events then reach staff a second or more late, and what has not when her term is ended is void.

At first staff connected afresh at once, as members do. A mere heap then cost a steward three times as much, so they now wait to see a later envelope come late. A stream that is dated ahead escapes that.

**A fix for streams of rotations was undone.** Readers stopped listening to the rotations of anyone who signed too many in one scope. That ended the delay. But an independent review had an honest admin rotate 80 times in 8 s.
For five minutes afterwards, with three relays lying, a member sent under the old key after three of her next eight rotations. That is worse than a late ban, so rotations are always listened to.

**What is left.** These tests are expected to fail.

- A stream of rotations still fills everyone's slow line (`so_have_both` and `so_has_a_member_her_demotion`).
- Staff still read a stream of real events, such as long bans (`so_has_an_admin_though`). An honest moderator in a raid looks the same, and a steward who missed her last ban would deal the new key to its target.
- Each key has an allowance of its own, so an admin can spread the stream over many appointees (`so_has_a_member_though`). One allowance for all of them would let the junk of one bury the bans of an honest colleague.

Neither of the last two changes was built. Traces also showed that a heap of sixteen large envelopes keeps a steward's slow line full, and that a stream of rotations that goes on after its author's removal fills a member's for half a minute or more.
