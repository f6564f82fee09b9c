# A running app of 0fc936e stops once its home is upgraded (open)

Found by a model that tested the clients from outside.

**How it shows.** One newer `moot status` ran on the home of a running app. The app pushed no more posts, and `posts` failed with "no such function: with_names", while it said `caughtUp`. Nothing was lost.

**Cause.** The upgrade adds SQL that names a function which the old process lacks.

It also adds a column to `gaps`, which the old process fills by position.

**Why it is open.** Nothing can make the old process say so. Refusing to upgrade beside it would fail every command until it is stopped, and keeping its statements valid would freeze the format. Neither was built. Restarting the app on the newer release ends it.

**Test.** `e2e::operating::a_running_program_of_the_last_release` is expected to fail.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md). A command refuses an owner of another version, and upgrades nothing while an earlier release has a community open. It names the process. The test is `e2e::one_owner::another_version_is_named_and_its_files_are_left_alone`.
