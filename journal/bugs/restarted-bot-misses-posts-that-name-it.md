# A restarted bot missed just the posts that named it

**Found by** a model that tested the manual.

**How it showed.** `moot app` started two seconds before its bot connected and followed. The bot got every missed post but the one with `@bot`.

**Cause.** Mentions are fetched at the start, and each post is announced once. Nobody was listening then.

The same befell any post that a `moot` command fetched while the app was stopped, and one that the app had stored and not yet pushed when it stopped.

**Fix.** The store keeps, for each channel, the last serial that the app has pushed to a follower. When following resumes, it pushes the later posts, but no history from before the first follow (`store/untold.rs`).

| Considered | Why not |
| --- | --- |
| Note each mention that comes while nobody follows | The first fix. It knew nothing of other processes, of pages or of a stop |
| Note the serial after the push | A crash in between repeats posts, and a bot would act twice |

The note is written just before the push. A crash between the two, or a connection that ends with a push on its way, still loses that push. No more can be done without acknowledgements from the caller.

At first a resumed conversation had its `direct` events again (`app/following-repeats-a-direct-message`).

An `unfollow` between the note and the push dropped that push. It waits for it, and the push goes out before the reply.

**Tests.** `app/command-eats-a-mention` is expected to fail: such a post has no `mention` event. The stories `app/restarted-bot-misses-posts-that-name-it` and `app/command-takes-a-followers-posts`, and `store::tests::unseen::a_post_that_was_stored_and_not_pushed`.

**Cost.** Each batch of new posts, at most 20 a second, waits for one more commit without a sync: about 10 ms. A follow scans its channel's index back to the first follow.

**A large backlog.** Of 700 posts, one to four were never pushed, since a full batch drops them. The caller gets `stale`, as documented, and no fix has been tried.
