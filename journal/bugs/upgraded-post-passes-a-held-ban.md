# After an upgrade, a post passed the held ban that it was queued behind

**Found by** a model that tested the client from outside.

**How it showed.** Offline on a0c9632e, a moderator queued a ban and then a post. After the upgrade the ban was held, and its target read the post.

**Cause.** The migration placed all messages before all commands, and only what is behind a removal is held with it.

**Fix.** The two are merged by when they were given. A command of the same second, or with no time, goes first.

**Test.** `queued_records::tests::an_earlier_versions_messages_and_commands_keep_the_order_in_which_they_were_given`.

**Cost.** None.
