# A mention that a page of history brought first was never announced

**How it showed.** In seed 9114 of the check under load, the owner's app stored a mention and never reported it. It came just before her change of relays ended, which reads all the history.

**Cause.** Only the first copy of a post is announced, and one from a page is not new. The stream's copy was then dropped as a repeat. The record does not show which request brought it, but a test of that race gave the same result at its second message.

**Fix.** A message from a page is stored as new if a stream owes it: it mentions the member or is in a followed channel, and is dated after where that stream began. Announcing the second copy too was rejected, since bots would get the post twice.

The first fix kept to posts under 30 s old that were neither marked nor in slow mode, because a page seemed unable to tell the others from what fills a gap, or from a rival that must stay quiet. That was wrong on both counts.
The member has been told of each gap, so its end is known, and only what lies before that end needs the 30 s. And the reader already knows whether a turn is contested, and whether the author was removed, which are the only cases in which it treats a backlog otherwise than a page.
The first fix also counted a channel as followed only once its backlog was in, which is when the race is over.

**Test.** `cargo test -p folkmoot-runtime --test overtaking`.
