# After a power cut, a bot could skip posts

**How it showed.** It was found by reading the code. A bot keeps the serial of the last post that it dealt with. A power cut could undo that post, and its serial then went to a later one, which the bot never asked for.

**Cause.** A commit to `messages.db` is not synced.

**Fix.** `stored_after` syncs the database's log before it gives any post, and fails if it cannot.

**Test.** `a_bot_is_given_no_serial_…` in the runtime's `store::tests` makes that sync fail, and fails itself if the sync is left out. No test cuts the power.

**Cost.** One sync for each call that gives posts.
