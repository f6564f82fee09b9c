# Readers disagree on the date of a post that lost its turn in slow mode (open)

Found by a model that tested the programs under load.

**How it shows.** Two devices of one member post at once, and the loser is sent again in the next turn. Some new devices list it there, and others 1 ms after the winner. All show both posts.

**Cause.** History comes newest first. If the beaten copy is stored before the winner, it has the turn for now, and moves the post to its date. When the winner comes, `displace` in `store/turns.rs` keeps the post for its later turn, but leaves its date.

No fix has been tried. `displace` could give it the date of the earliest turn that it still has. But paging allows only for posts that move to an earlier date, so a reader might then be given it on no page.

**Test.** The store's `a_post_that_lost_a_turn_is_listed`, expected to fail.

## Closed by a third verdict

No post loses its turn, so each has the date of its earliest copy. See [the decision](../a-third-verdict.md).
