# A ban of newcomers took those who had a role

Found by a model that followed the guides as a new owner would.

**How it showed.** `moot ban --joined-after 20m --purge` banned and purged a member who had been given a role, though its help says "those without a role". It asked nothing. An unban brings back neither membership nor roles.

**Cause.** The app spares holders of a role that is not open, the pardoned and earlier members. That rule was only in its page.

**Fix.** `Selection` has the rule, for `ban`, `kick`, `members` and bots. The command names whom it spares, and at a terminal gives the count and asks. The local API's `select` still lists them, since the page offers them unticked, and its reference now says so.

**Test.** `a_ban_of_newcomers_spares_whom_the_app_spares_and_names_them`. The question was only tried under `script`.

**Cost.** A script that relied on those being removed must name them.
