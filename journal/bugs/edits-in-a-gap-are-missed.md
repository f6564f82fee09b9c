# The search for edits ignored lost and uncarried history

Found by a model that [reviewed the code](../reviewing-the-last-changes.md).

**How it showed.** A pinned post was deleted, and its private channel was given up in a move. A device that had the post showed its text and exited with 0. A search did the same in a conversation that had not been carried over.

**Cause.** The search for edits kept a record of its own, one span with no causes, and asked only whether enough listed relays had answered.

**Fix.** It leaves each channel the gaps that a page would, in [the same table](../one-record-of-gaps.md). A post before such a gap is unchecked.

**Tests.** `e2e::gaps::a_post_whose_deletion_may_have_been_left` and `hostile::threads::edits_in_a_conversation`.

**Cost.** After a rescue, older pins and search results stay unchecked for good. A conversation that awaits a voucher adds a round trip to a search.

## Still open: a peer can vouch falsely

Either party can say that both halves of a conversation have been carried over, which turns a firm gap into a warning. A signature by the half's author would stop that. But a device that has the whole conversation must be able to vouch for a peer
who never returns, or the conversation [stays incomplete for good](dm-left-behind-by-a-move.md), and a new device cannot tell that voucher from a false one. `hostile::threads::a_peers_false_voucher` shows it.

**Since the verdict.** The false voucher is fixed: a voucher that the peer could have made counts only for the peer's half. A member's devices tell each other under a key of their own. See [one verdict](../one-verdict.md).
