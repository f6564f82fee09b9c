# A mention that a page of history brought first was never announced

**How it showed.** In seed 9114 of the check under load, the owner's app stored a mention and never reported it. It came just before her change of relays ended, which reads all the history.

**Cause.** Only the first copy of a post is announced, and one from a page is not new. The stream's copy was then dropped as a repeat. The record does not show which request brought it, but a test of that race gave the same result at its second message.

**Fix.** A message from a page is stored as new if it mentions the member or is in a followed channel, is under 30 s old, and is neither marked nor in slow mode. Announcing the second copy too was rejected, since bots would get the post twice.

**Test.** `cargo test -p folkmoot-runtime --test overtaking`.

**What is left.** A page that overtakes an older message of the backlog, or a post in slow mode. It is stored, shown and counted as unread, but is not `live`. A page cannot tell those from what fills a gap, or from a rival post that must stay quiet.
