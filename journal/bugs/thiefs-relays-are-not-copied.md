# What members wrote on a thief's relays is not copied back

**This is open.** It was found by a model that read the documents.

**How it shows.** A thief moves the community, a member posts there, and `owner take` undoes the move. The heir's read lacks that post, and exits with 0.

**Cause.** A succession ends a list with no former relays, so nothing is owed.

**What was tried.** `relays add` and then `relays remove` of his relay brings the post back. That was not made automatic, since a listed relay counts toward the quorum.

**Options that were not built.** Listing his relays as former ones for one copy would show him the new epoch's addresses, and let him drag the copy out. Authors could send their posts again, but most devices keep no envelopes of channels. Reporting that time as lost would make reads exit with 4 for good after every such theft.

**Test.** `e2e::moved_history::thiefs_relays_are_not_copied`, which is expected to fail.
