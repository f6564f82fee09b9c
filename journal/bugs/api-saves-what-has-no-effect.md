# Edits, deletions and removals were saved and had no effect

**Found by** models that tested the clients from outside.

**How it showed.** The API saved a deletion of another's post, a removal with the wrong author, and empty text. An edit lost to an earlier one that another device had written by a fast clock. And a deletion from a device that lacked an edit left that edit's mention unread.

**Cause.** Nothing compared a call with the stored post, or fetched the post's earlier edits.

**Fix.** `community/effect.rs` does both.

**Test.** `what_would_have_no_effect` in the runtime's `tests/bot.rs`.

**Cost.** In a channel that is not followed, an edit or a deletion first makes one query, for at most 3 s. An edit that is written offline can still lose to one that it did not know of.

**Considered.** Ordering edits by the earlier of their writing and their sending needs no query. But where no relay corrects a fast clock, the later edit would lose even when it knew of the earlier.

**What the fix broke.** `caption-cannot-be-removed`: an edit to empty text was refused even if the post has files. The check looks for them, in the outbox and the store. The test is `a_caption_can_be_removed`.
