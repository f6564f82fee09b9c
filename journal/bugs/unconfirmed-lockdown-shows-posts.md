# A post under a lockdown is shown until a merge confirms the lockdown

**How it showed.** In the check under load (seed 8000), three devices held a lockdown, and were then cut off from the merge that confirmed it. An altered client wrote a post that was truly dated 13 s after the lockdown.
Those devices showed it, with the mark "date unverified". [Promise 64](../../blackbox/PROMISES.md) says that it is never shown.

**Cause.** It is the price of [an earlier fix](late-restriction-hides-saved-posts.md). Readers used to hide whatever was dated after a restriction was signed, and so lost saved posts whenever it reached the relays late.
They now hide by date only from the first merge that follows it. A reader without that merge, because it is out of reach or its signer's device has gone, can only mark the post. Timeouts and announcement-only channels are the same.

**What cannot be fixed.** Take two runs. In one, the lockdown is saved at once and an altered client posts 10 s later, citing the log from before it. In the other, the lockdown takes 20 s to reach the relays and an honest member posts after 10 s.
A reader without the merge holds the same events in both. To hide the first post is to lose the second, which is worse.

**Test.** `hostile::restrictions::a_post_under_a_lockdown_is_hidden_though` has a steward online. The second run is `a_late_restriction_that_is_never`, which passes.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) upheld the argument for a reader who has no merge, but found that a steward could supply one.

**The fix.** If no merge follows a restriction within 5 s, the steward whose turn it is asks the relays for it, and signs one once a majority shows it. That is one request to each relay and one event, and only when the signer has gone.
