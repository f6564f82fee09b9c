# The last of 16 mentioned members is not told of a deletion

**How it shows.** A post mentions 16 members, the most that it can, and is then deleted. The last of them, who does not follow the channel, gets the post but not the deletion.

**Cause.** An envelope had room for 16 addresses beside its channel's. An edit or a deletion [uses one of them](deleted-text-still-shown.md) for the channel's second address, so `Publisher::message_for` left out the last mention.

**Fix.** Relays now take 18 addresses on an envelope with a write key, one more than before, and no mention is left out.

**Cost.** This changes the feeds protocol. An older relay with feeds refuses an edit or a deletion of a post with 16 mentions, so the client then [leaves the last mention out](refused-message-holds-the-outbox.md). Relays without feeds, and posts with fewer mentions, are not affected.

**Test.** `hostile::mentions::the_last_of_sixteen`. The relay's own test of the limit now has 18 addresses taken and 19 refused.
