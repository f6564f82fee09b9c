# A post that was sent twice was listed after its answers

Found by a model that recorded requests and answers under load and faults.

**How it showed.** A question reached the relays, its acknowledgements were lost, and it was sealed again 27 s later. Some devices listed it after its answers for good, also in a read of everything.

**Causes.** A post belongs at its earliest copy, and three things kept it from there.

| Cause | Fix |
| --- | --- |
| A copy with the mark "date unverified" moved nothing, even a post that had the mark itself. This was the case in the traced record | It moves the post, and marks it |
| A backlog counted as shown live, so a post in it moved by at most 15 s. Its copies come in any order | That limit is only for another member's post that came as it was sent |
| A short page never fetched the first copy | `community/look_behind.rs` fetches the seconds after a late post's writing, and the 30 before its date, unless the home has them |

**A wrong guess.** The first plan was for the sender to keep the old envelope if enough relays list it. But she cannot learn when it reached them. After a stalled line it lies behind readers who have passed its date, and they would never get it.

**What is left.** A follower who lacks the first copy and is shown the second as it is sent keeps the later place. Otherwise an author could move a post out of sight.
A short page misses a first copy that lies outside the two stretches, or under more than 100 other messages there. The post moves once a page reaches that copy.

**Tests.** `e2e::late_copies::a_resent_post` and `store::tests::moves::a_backlog_with_both_copies`. `a_question_that_a_follower_saw` is expected to fail.

**Cost.** A page with posts that were sent over a second after their writing can take up to four more fetches of 100 messages, side by side. If that changes it, it is read again, at most three times.

**Fixed.** An answer now [names its question](../order-follows-causes.md#naming-what-was-seen), and is shown below it whichever date that has. The test is a plain assertion.
