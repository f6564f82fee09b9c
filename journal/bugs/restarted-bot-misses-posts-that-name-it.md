# A restarted bot missed just the posts that named it

**Found by** a model that tested the manual.

**How it showed.** `moot app` started two seconds before its bot connected and followed. The bot got every missed post but the one with `@bot`.

**Cause.** Mentions are fetched at the start, and each post is announced once. Nobody was listening then.

**Fix.** The app notes on the disk each mention that comes while nobody follows a channel that has been followed. It pushes those when following resumes (`store/untold.rs`).

**Test.** The story `app/restarted-bot-misses-posts-that-name-it`.

**Cost.** One row for each such mention. A mention that a command on the same home has fetched meanwhile is still not pushed.
