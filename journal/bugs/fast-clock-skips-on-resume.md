# A follower with a fast clock missed what was sent while it was away

**How it showed.** No relay told the time. A follower's clock was ten minutes fast, and was put right while its app was stopped. What was sent meanwhile was never pushed.

**The cause.** The stored mark was in the future.

**The fix.** Unless the relays tell the time, a mark goes no further than the newest date that someone else has written. A mark that is in the future all the same is moved back, and a gap is reported.
So is one that began by our own clock alone, once. What a page of history vouches for now also goes by the corrected clock.

**Tests.** `hostile::resuming::a_mark_that_a_fast_clock`, `hostile::resuming::a_fast_clock_skips_nothing`, and the story `disk/fast_clock_skips_on_resume`.

**The cost.** On relays that tell no time, the second start that follows a channel reports a gap even if the clock is right. That takes a new record in `state.db`, which older versions refuse.
