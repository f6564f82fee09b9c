# A rogue admin spoils a channel's name for good

**How it shows.** An admin renames #general and gives its name to another channel. The owner demotes her and runs `moot undo`, and both channels have their old names again. `moot send general` is still refused, with exit code 1.

**Cause.** [A name that has stood for two channels is refused](bug-channel-name-changes-hands.md). An undo adds new edits and leaves hers in the log, so they still count as uses of the name.

**Still open.** No fix has been tried. Leaving out undone edits is not plainly safe, since a member may have learned the name while it meant the other channel.
Nothing is lost or sent to the wrong place. The error gives a label that works, and the app goes by ids.

**Test.** `disk/undone_rename_spoils_a_name` is expected to fail. In its control the name is given to no other channel, and works after the undo.
