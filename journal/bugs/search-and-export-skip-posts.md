# Following closed gaps that it had not filled

**Found by** a model that checked a record of mixed load under faults, and by one that tested a message's path from outside.

**How it showed.** Search and export exited 0 without saved posts, for good: those of the 14 s before a first follow, those just after a short one (`glance-at-a-channel-leaves-a-hole`), and those on relays that a follower had left lagging (`following-hides-unread-relays`).
A deletion in those seconds was missed too (`first-follow-hides-a-deletion`), and a move left their files behind.

**Cause.** The followed span was worked out from the marks at which a follower resumes. The first lies 14 s ahead, the next lowered the span's start, and neither knew of lagging relays.

**Fix.** A mark says only where to resume. The client says which seconds following has made whole (`Heard::whole`), and those are closed in the table of gaps, after their messages. The record of lagging relays waits for the messages too.
An upgrade opens every stored gap again, and forgets which edits had been checked. A search also asks relays that are back for what they once left unanswered.

**Cost.** The first search or export after the upgrade lists everything again. While three relays of eight are down, a followed channel has a gap.

**Tests.** `e2e::gaps::search_does_not_skip_the_posts_just_before_…`, and `an_upgrade_opens_the_gaps_…` in the store's tests.
