# A post that was sent again reached people who may not read it, and changed its place

Found by a model that recorded requests and answers under load and faults.

**How it showed.** A post was saved on three relays as the other five connections hung, and its app was closed. A newcomer then joined without history, or a banned member was readmitted. When the app came back, both read the post. Others saw it after its own answer, or without its edit.

**Cause.** Every post that had not reached a majority was sealed afresh, however much later, with that day's key and date. The outbox did not know under which key it had gone before.

**Fix.** The outbox stores each message's last envelope and its epochs, and `outbox/resending.rs` alone decides between a new sealing and that envelope. The [client policy](../../docs/reference/client-policy.md#saving-a-message) has the rule. A saved message from an earlier version has no envelope. If its audience has grown since it was written, it stays listed as at risk.

| Considered | Why not |
| --- | --- |
| Never seal a saved post again | If three liars took it and kept nothing, its old envelope lands hours back, where no follower looks |
| Always offer the old envelope, saved or not | One that never left would go out under a key that the banned hold |
| Keep the first date of an unsaved post that relays turn out to have | It may have reached them long after its date, behind a reader who had passed that second. A missed post is worse than one out of order |

The first try asked only relays with feeds, since the pool did not count an envelope that a stock relay sends as named. The tests on stock relays showed that.

It also kept the envelope of an unsaved post that any one relay listed. A model that tried to break the fix showed that followers then miss it (`repeated-post-is-missed`), since they do not wait for one relay. It takes as many as save a message, and `a_post_that_one_relay_took_reaches_followers` tests that.

A post whose acknowledgements were all lost gets a second date, and [readers place it](resent-post-follows-its-answer.md).

**Test.** `hostile::resent_posts`: `a_resent_post_does_not_reach_a_newcomer_without_history`, `…_a_readmitted_member` and `a_saved_post_reaches_the_other_relays_with_its_first_date`. `a_post_that_never_left_goes_out_under_the_new_key_alone` guards the other side.

**Cost.** The outbox's record is written once more for each sealing, and is about twice as large. Such a message costs one query, for which later ones wait.
