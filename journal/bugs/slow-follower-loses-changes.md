# `read --follow` into a stalled pipe never told of a deletion

**Found by** a model that tested messages from outside.

**How it showed.** After 9,000 posts it printed every post, and no `changed:` line.

**Cause.** After a lag it read the posts from the store, but not the changes.

**Fix.** It also reads the posts that have changed since its last lag (`Community::changed_after`).

**Test.** `e2e::shown::a_follower_whose_output_has_stalled`.

**Cost.** After a lag, a change may be printed twice.
