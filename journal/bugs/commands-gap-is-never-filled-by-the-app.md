# The app never filled a gap that a command had left

Found by a model that recorded requests and answers under faults.

**How it showed.** `moot read` exited with 4 in an outage, beside a running app. Long after it, the app's page was still partial.

**Cause.** The app took up stored gaps only when it began to follow.

**Fix.** Every follower looks for them each 10 s. The client ignores those that it has, so their backoff stands.

**Test.** The story `app/commands-gap-is-never-filled-by-the-app`.

**Cost.** One indexed query for each followed channel in that time.
