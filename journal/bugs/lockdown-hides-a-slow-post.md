# A post that was slow to arrive was lost to a lockdown

**How it showed.** A post was saved 11 s before a lockdown, and reached a follower after it, as a live message. That follower never showed it, and was told of no gap. As history the same post was shown, marked.

**Cause.** A live message is judged by the restrictions that hold now, or backdating would get round them. One that was hidden so was not stored, and the follower took its timeline for whole. A timeout and an announcement-only channel did the same.

**Fix.** It is still not announced. But if it would be shown as history, it is stored as that, with its mark, and the follower is told of a gap, at most every 30 s. Pages then have it without asking the relays again.

**Test.** `hostile::restrictions::a_live_post_that_may_precede_a_restriction_is_kept_as_history` and `a_follower_gets_a_slow_post`. Both fail with the fix switched off.

**Cost.** A restricted member who backdates can put marked posts into a follower's store, as they already could into history. No request is added. A slow reaction is still left out.
