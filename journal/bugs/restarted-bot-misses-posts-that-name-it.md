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

Such a post still had no `mention` or `direct` event, nor had one that came before the first connection. The connections are now one more audience in the same tables (`seat/notices.rs`). They are given what they are owed once the backlog, with any deletion, has come. At first that included messages from a sender who had been blocked since (`app/blocked-senders-message-is-pushed`).

**Tests.** The stories `app/command-eats-a-mention`, `app/notices-wait-for-a-connection`, `app/restarted-bot-misses-posts-that-name-it` and `app/command-takes-a-followers-posts`, and `store::tests::unseen::a_post_that_was_stored_and_not_pushed`.

**Cost.** Each batch of new posts, at most 20 a second, waits for one more commit without a sync: about 10 ms. A follow scans its channel's index back to the first follow, and a start the posts since the last mention or start.

**A large backlog.** Of 700 posts, one to four were never pushed, since a full batch dropped them. A full batch now takes no more updates until it is pushed (`app/long-backlog-loses-posts`). Only a caller whose app is 8,192 updates behind gets `stale` for that.

**Beside a running app.** If a command stored a first direct message before the app had heard of its conversation, there was no `direct` event. Such a post now waits until the app has (`app/command-eats-a-running-apps-direct-event`).

**Still open.** What is owed goes by a post's serial, so a mention that an edit adds to an old post is not. `app/command-eats-a-mention-that-an-edit-adds` is expected to fail.

**Closed.** The mentions that edits add are owed by the serial of the edit, and that story now holds. A push that is lost on its way cannot be told from one that arrived, so the caller has to say: the call `news` gives all that was stored since a cursor which the caller keeps (`app/cursor-gives-what-a-lost-push-held`). Repeating pushes until they are acknowledged was rejected, since every present bot would then act twice.
