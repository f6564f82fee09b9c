# The last of 16 mentioned members is not told of a deletion

**How it shows.** A post mentions 16 members, the most that it can, and is then deleted. The last of them, who does not follow the channel, gets the post but not the deletion.

**Cause.** An envelope has room for 16 addresses beside its channel's. An edit or a deletion [uses one of them](bug-deleted-text-still-shown.md) for the channel's second address, so `Publisher::message_for` leaves out the last mention.

**Still open.** No fix has been tried. It would take a second envelope, or one mention fewer in a post. The member finds out by reading or searching the channel.

**Test.** `hostile::mentions::the_last_of_sixteen` is expected to fail. In its control the member is the 15th, and is told.
