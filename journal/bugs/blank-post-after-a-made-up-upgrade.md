# A blank post after a made-up upgrade

**What was seen.** Seed 2 of `e2e::read_at_random` failed in two runs of three: a whole `read --before` gave a post that "lacks an edit".

**Wrong guesses.** Three recent changes to searches, custody and edits were suspected, because the seed passed four times of four with an earlier `moot` as the reader.
That comparison was void: `READ_PROGRAM` also switches off the made-up upgrade. And the post had never been edited. The judge said so of any wrong text, and now prints the text.

**Cause.** The fault was the test's. It plays an upgrade by copying the reader's rows into an archive of version 0.1.0. A purged post's text had been erased by then, and that archive has no column that says so.
So it held a blank post, which 0.1.0 could not have written. The seed passed if the post was erased once more before the purge was undone, since it was then fetched again.

| With the old copying | Result |
| --- | --- |
| Seed 2, listing the blank rows of the old archive | One of the purged author's in 3 runs of 3. One run failed, and was given `""` |
| Read, purge, wait for the erasure, upgrade, undo, read | Failed 3 runs of 3 |

**How it ended.** The old archive gets each post's first text, as 0.1.0 would have kept it. So it now also has the stale text of edited posts, where it had a blank. The second row is the test `an_undo_shows_the_posts_that_were_purged_before_an_upgrade`.
