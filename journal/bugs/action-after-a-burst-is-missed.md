# An action at the end of a burst was missed

**Found by** a model that strained the product from outside.

**How it showed.** The owner's app signed 200 edits in a second, and a command then revoked an invite. An admin who had been offline called herself caught up without that, and admitted a stranger.

**Cause.** A returning client reads the newest page of each tier. Relays order one second by id, so the page need not hold the last event, and nothing cited it.

**Fix.** If a tier has a page's worth of events in one of the log's last 13 seconds, the client lists all of those seconds before it counts as caught up (`sync/dig/last_moment.rs`).

**A failed attempt.** We first did that whenever the 13 seconds together held a page's worth. That is so throughout a ban wave, and broke four bounds on the cost of a start.

**Cost.** One more list on each start while the log ends in such a burst. From stock relays it brings the burst again.

**Test.** `hostile::bursts::an_action_after_a_burst_is_not_missed`.
