# Undoing each of two bans leaves the account banned (open)

Found by a model that tried to break the fixes to undoing.

**How it showed.** Two moderators banned one account, and each was undone. It stayed banned, as the undo said. `moot unban` lifts it.

**Cause.** Probably each undo leaves the account banned for the other's ban, and the log has no record of an undo that signs nothing.

**Still open.** No fix has been tried. `hostile::undoing::undoing_each_of_two_moderators_bans_lifts_the_ban` is expected to fail.
