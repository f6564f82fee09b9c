# Someone who was banned came back by the same invite

**How it showed.** On default settings, a banned member made a new identity, opened the link that they had come by, and was admitted within seconds. They read on.

**The cause.** A ban binds an identity, and the link still worked. Only a raid's ban revoked it.

**The fix.** While an account is banned, newcomers by the invite that it came by wait for approval. Stewards work that out from the log, so it holds for the app, the command line and bots alike,
and whatever the permissions of whoever banned. Lifting the ban ends it, and so does `moot ban --keep-invites`. Accounts that have been pardoned are not held, so a pardon still takes one step. [One that only left is](spare-account-outlives-ban.md).

This has since been widened to [every earlier invite](../safe-defaults-for-invites.md#other-invites-that-the-banned-may-have).

An invite with no limit on its uses is meant to be public. One ban must not close it to thousands, and whoever is banned could find its successor in the same place. So it stays open.
The app's dialog and `moot ban` say which of the two happens, and the list of invites shows it.

**What we rejected.** Revoking by default would turn innocent holders of the link away for good, needs a permission that not everyone who may ban has, and is not undone by a pardon.

**Tests.** `hostile::churn::someone_who_is_banned`, three in `hostile::invites`, and the end-to-end test `invites`.

**The cost.** After a ban, other holders of that link wait until staff approve them. No event or format changes, but a steward on an older version still admits them.
