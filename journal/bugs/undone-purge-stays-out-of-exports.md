# Posts that staff had hidden stayed out of search and exports after the undo

**Found by** a model that tested messages from outside.

**How it showed.** Bob read a channel while a purge or a removal stood. After `unban` or `undo`, his search and export exited 0 without the posts.

**Cause.** The store dropped a hidden message on arrival, and its seconds counted as fetched.

**Fix.** The reader also says what its verdict would be without the purge or removal (`Arrival::if_undone`), and the store goes by that. Every reading already asks the log what staff have hidden. See [judging at reading](../judging-at-reading.md).

**Test.** `e2e::shown::an_undone_purge_or_removal`, and `store::tests::verdicts::after_any_undo`.

**Cost.** Hidden posts that a page has fetched take room on the disk, as those that came before the purge always did.

**The same kind.** What was dropped under a ban that turned out void, a timeout or a lockdown stayed out too, such as an earlier reaction. The store notes those seconds for each author and channel,
and a search or an export fetches them again once that author may post (`store/withheld.rs`). The test is `e2e::shown::a_reaction_that_was_fetched`.
