# A name changed hands, and private words went to everyone

**How it showed.** The private #plans was renamed or deleted, and a public channel was given its name. `moot send plans` then posted to everyone.
In the same way `moot grant ana helper` gave a new and stronger role of that name, a role called `mod` captured the short name for moderators,
and `moot send -c NAME` went to another community whose staff had taken a name that the first had given up.

**Cause.** These names were looked up only among the present ones.

**Fix.** A name that has stood for two channels, two roles or two communities is refused. The error lists them, and says what to give for the one that has the name now, such as `plans#1a2b3c4d5e6f`.
For channels and roles the log has the old names. Those from before the member first joined are left out, and so are those of private channels that they were never in.
For communities, the home keeps each name that it has seen. The app and the local API go by ids, and bots use the same functions in `names`.

Names that only a void edit gave are left out too. Otherwise someone who was banned could make every name ambiguous.

**Tests.** `disk/channel_name_changes_hands`, `disk/name_of_a_deleted_channel`, `disk/role_name_changes_hands` and `disk/community_name_changes_hands`.

**Cost.** After a channel is deleted and made again, those who knew the old one must always add the start of its id. A name that [returns to its first channel](undone-rename-spoils-a-name.md) works again, unless a private channel had it meanwhile. Each lookup reads the log's edits.
The stored card of a community has a new field. Old cards are read, but an older version calls a new one damaged.
