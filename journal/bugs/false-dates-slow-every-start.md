# Sitting staff could slow every start with false dates

**How it showed.** After 300 bans, a moderator marked the log as packed with a date of 0. At 200 ms of lag, a member's first send after a start then took 13 s and not 4.6 s.
A moderator's 520 bans that were dated far ahead made it take 9.6 s, and 0.8 s once she was banned.

**The cause.** [The search for buried removals](uncited-at-start.md) listed all that is dated after the last mark, 16 at a time, and sends waited for it.

**The fix.** It is now [one list](slower-starts.md), however many there are, and relays with feeds send only ids of those that the client holds.

**What we rejected.** Taking the latest date of any mark. No honest pack could then replace a mark that is dated ahead, and that one hides bans.

**Tests.** `hostile::false_marks::nor_while_she_sits` and `nor_do_her_bans_that_are_dated_far_ahead`.

**The cost.** False dates still make that list longer: up to 512 addresses to each relay with feeds, and up to 512 envelopes from each stock relay, which takes a round trip for each of its pages.
