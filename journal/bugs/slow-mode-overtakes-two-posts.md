# A new slow mode overtakes two posts (open)

**Who found it.** A model that read the code for relatives of [another bug](slow-mode-hides-a-saved-post.md).

**How it shows.** Slow mode reaches a follower, but is held up on its way to a sender, who saves two posts in one interval. The follower is shown only the first. History has both, marked as unverified.

**Cause.** A live post is judged by what its reader knows, and the sender saw no need for a turn.

**Tried and undone.** On hearing of slow mode, the sender gave a turn to each post that she had saved since the second of that edit.
A model that tried to break this saved four posts just before the edit, in the same second. All had been shown, yet three were queued again, and her next post waited 76 s under a slow mode of 20 s.
If she then deleted them on another device, they went out again all the same. Dates cannot say which came first, since clocks differ by seconds. That was worse than the bug, and needed no fault.

**Tests.** In `hostile::slow_mode`, `posts_that_are_saved_before` is expected to fail, and `a_new_slow_mode_takes_back` fails with the undone fix.

## Closed by a third verdict

Posts whose author cannot have known of slow mode take no turn, and any further one is only marked. See [the decision](../a-third-verdict.md).
