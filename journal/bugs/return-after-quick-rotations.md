# A follower who stopped soon after many rotations missed posts for good

**Who found it.** The check under load, in [seeds 9118 and 13012](../runs/under-load.md). They had been filed as slow: a returner waited 15 and 21 s for some posts, on a busy machine.

**How it showed.** Played again at 14ac719d, both broke `catch_up`. The returner never got one or two posts, and was told of no gap. All were in the channel that she had followed last before she stopped. Every other post came within 5 s in seed 9118.

**Cause.** Two faults.

1. After 300 rotations, her filter had no room for all the former addresses, so they took turns. [The fix for late posts](late-post-among-quick-rotations.md) keeps the addresses that were left last, and made room for them by putting out
   just those whose turn had begun. So a newly followed channel got no backlog for 26 s, or for 56 s if rotations went on. That fault was in no release.
2. A first follow stored its mark only once the backlog had come, though it showed live posts meanwhile. A follower who stopped before then had no mark, and her next start followed from its own present. One slow relay of two does that as well.

**Fix.** The addresses that make way are those that most relays have been read at. A follow's first mark is stored within a second, and on closing.
That mark was also up to 14 s in the future, which a quick restart would take for a fast clock's work. It is now no later than the present.

**What is not known.** The first delays were before the first fault existed, and did not come back. On the virtual clock, a returner who is owed 1,800 addresses has all 300 posts after 3 s, or 7 s beside three silent relays. So we put those delays down to the busy machine.

**The second fix** (`first-follow-has-no-mark`). A first follow had no mark until some relay had been read, nor in its first second. It now stores one at once, by the device's clock, and replaces it when the relays have told the time.
It stores none if the log shows that clock to be slow, since old posts would then be news. A clock that is fast at that moment still skips as much as it is ahead. If its mark is still in the future at the next follow, that goes back as far instead, and gives earlier posts as new. `nor_does_one_who_stops_before_any_relay_has_answered` tests it. `hostile::wrong_clocks::a_first_follow_that_no_relay_answers` shows the fast clock, and is expected to fail.

**Wrong guess.** The lost posts were all in a channel with slow mode, so we first suspected its turns.

**Tests.** `hostile::moved_addresses::a_channel_that_is_opened_after_quick_rotations`, and `a_follower_who_stops_before_its_first_backlog` in `crates/runtime/tests/reconnecting.rs`. Both failed before.

**Cost.** One more sort of the former addresses while they overflow the filter, and one write a second for a follow that awaits its backlog.

## Later

A first follow now notes on the disk that no relay has confirmed its mark. The next follow then reports a gap, and moves the mark by as much as the relays correct the clock. So a clock that is still as wrong skips nothing and repeats nothing.
If the clock was mended in between, the skipped posts are reported and fetched as history. The test is `hostile::wrong_clocks::a_first_follow_that_no_relay_answers`.
