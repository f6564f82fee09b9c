# Slow mode swallowed a mention from the second in which it was set

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** A member who was away got no notification and no unread mention, also once slow mode was off.

**Cause.** A post that slow mode may have spared is marked, and a marked post's mention [waited only for a lockdown or a timeout](lockdown-swallows-earlier-mentions.md). Any other was dropped.

**Fix.** Such a mention counts too, as does one from its author's time on the staff. It does not wait for slow mode to end, which may be never. Backdating gains nothing by that, since a post that is dated before slow mode is not marked at all.
Mentions that were swallowed earlier are not brought back.

**Test.** `e2e::shown::a_mention_from_the_second`. It shows the bug only when both fall in one second, as they nearly always do.

**Cost.** None for unmarked posts.
