# A move left behind the files of posts that the owner's device did not show

**How it showed.** Found by a model that tested files and moves from outside. A post was removed or its channel deleted, the relays were changed, and an undo brought the post back without its file. The same befell a kicked member's post, and one from just before the owner's first follow.

**Cause.** The copy listed stored posts that were shown, and fetched only the stored gaps. Hidden posts are not stored, and the gaps were wrong.

**Fix.** A change reads every channel that there has ever been from the relays afresh, and notes files as they arrive, hidden or not. Only an author's deletion leaves one out. Refills list files the same way. See [the design](../what-a-move-owes.md).

**Tests.** `e2e::moved_files::move_drops_a_deleted_channels_files_and_a_hidden_posts`.

**Cost.** Each change and each `servers copy` downloads all history, and so does a steward's first refill in each run. A purged raider's files are copied too, after the others.
