# A post for a reply's thread was in no thread that is shown

Found by a model that tested the clients from outside.

**How it showed.** The API saved a `send` whose `thread` was a reply, and the root's thread lacked it.

**Cause.** Only the command line looked up the root.

**Fix.** `begin_send` does, among stored and queued posts. That costs one read for each post in a thread.

**Test.** `a_post_for_the_thread_of_a_reply` in the runtime's `tests/bot.rs`.
