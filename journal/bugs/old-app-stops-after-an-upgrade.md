# A running app of 0fc936e stops once its home is upgraded (open)

Found by a model that tested the clients from outside.

**How it shows.** One newer `moot status` ran on the home of a running app. The app pushed no more posts, and `posts` failed with "no such function: with_names", while it said `caughtUp`. Nothing was lost.

**Cause.** The upgrade adds SQL that names a function which the old process lacks.

It also adds a column to `gaps`, which the old process fills by position.

**Why it is open.** Nothing can make the old process say so. Refusing to upgrade beside it would fail every command until it is stopped, and keeping its statements valid would freeze the format. Neither was built. Restarting the app on the newer release ends it.

**Test.** `e2e::operating::a_running_program_of_the_last_release` is expected to fail.
