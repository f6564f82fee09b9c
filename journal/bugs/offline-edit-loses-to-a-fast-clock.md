# An edit that was written offline lost to an earlier one from a fast clock

Found by a model that read the code.

**How it showed.** A laptop whose clock was an hour fast wrote an edit offline, and sent it. A later edit from a phone that was offline too was saved, and had no effect.

**Cause.** The later `written_ms` wins. Only a device that has fetched the other edit can date its own after that.

**Fix.** An edit is sent by a corrected clock. So one that claims to have been written after it was sent gives itself away, and loses to any that was written after its sending (`store/versions.rs`).

| Considered | Why not |
| --- | --- |
| Date the edit when it leaves | Its id covers that date, and the caller has the id |
| Order all edits by their sending | One that is sealed again would beat its successor |

**What was left.** Between two fast clocks the faster wins. Neither date then says when its edit was written, and the one that was sent later may have been written first, so a reader gets the same bytes for either order. Readers on 0fc936e show the postdated edit.

**Test.** `store::tests::verdicts::an_offline_edit`. `the_later_edit_wins_between` was expected to fail.

**Closed** by [one queue](../one-queue.md). An edit that has waited is held if the post was edited elsewhere meanwhile. Resumed, it is dated after that. `hostile::wishes::offline_edit_loses_to_a_fast_clock` replaces the store's test of two fast clocks. The test is a plain assertion.
