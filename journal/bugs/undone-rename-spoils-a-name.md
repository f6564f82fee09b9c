# A rogue admin spoils a channel's name for good

**How it shows.** An admin renames #general and gives its name to another channel. The owner demotes her and runs `moot undo`, and both channels have their old names again. `moot send general` is still refused, with exit code 1.

**Cause.** [A name that has stood for two channels is refused](channel-name-changes-hands.md). An undo adds new edits and leaves hers in the log, so they still count as uses of the name.

**Fix.** A name works again once it is back with the channel that had it first, as far as this member could know, if the others that have had it are public.
It was refused all the while that another channel had it, so no command can have come to rely on that meaning.

**What is still refused.** If a private channel that the member could see has had the name, they may have learned it there, and their words for it would go to other readers.
The log cannot tell whether they did, so they must still give the label from the error. A role's name that has been moved stays refused too, since the wrong role may be a stronger one.

**Tests.** `disk/undone_rename_spoils_a_name`. In its control the name is given to no other channel. `disk/name_returns_from_a_private_channel` guards the refusal that stays.

**Cost.** A member who saw the name on the other public channel, and missed its return, posts in the channel that has it now.
