# A burst of rotations holds back a message

**How it showed.** Black-box seed 9217 broke `live`. The key changed once or twice a second for a minute, with three liars. A follower got a key 0.4 s after a message had been stored under it, and was shown the message 42 s later, just after the burst.

**Cause.** Each change of a filter leaves gaps that must be listed. A relay was asked for one page at a time, and always for the newest gap. So an older gap waited for as long as new ones came as fast as pages did.
A test shows that, but it was only inferred from that seed's record.

**Fix.** In chat and mentions, a page that went ahead of the oldest gap is followed by a page of the oldest. Control events and keys are still listed newest first, so no rotation waits longer.
If gaps come faster than pages, a gap now waits for those older than it, of which there are at most 63.

**Test.** `cargo test -p folkmoot-pool an_old_gap_is_listed`, and `a_message_that_overtook_its_rotation` on both kinds of relay. `a_new_gap_waits_for_at_most_one_page` checks the other side.

**Cost.** While there are several gaps, the newest closes at half the speed. No format has changed.
