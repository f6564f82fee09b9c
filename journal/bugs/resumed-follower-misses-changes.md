# A resumed follower missed edits and deletions

Found by a model that tested the clients from outside.

**How it showed.** A bot was pushed three posts and stopped following. A search or a command then fetched an edit and a deletion. When it followed again it was told of neither.

**Cause.** The store announces a change once, and [only new posts were owed](restarted-bot-misses-posts-that-name-it.md).

**Fix.** The same tables keep the last amendment that each channel's followers were given. The posts with later ones are pushed as `changed` when following resumes.

**Test.** The story `app/resumed-follower-misses-changes`.

**Cost.** A batch with changes waits for the commit that one with new posts does. A follow scans the amendments since the channel's last. A change that came together with its post can be pushed once more.
