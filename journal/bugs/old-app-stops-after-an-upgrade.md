# A running app of 0fc936e stops once its home is upgraded (open)

Found by a model that tested the clients from outside.

**How it shows.** One newer `moot status` ran on the home of a running app. The app pushed no more posts, and `posts` failed with "no such function: with_names", while it said `caughtUp`. Nothing was lost.

**Cause.** The upgrade adds SQL that names a function which the old process lacks.

No fix has been tried. Restarting the app on the newer release ends it.
