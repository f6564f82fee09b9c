# A mention from before a lockdown never reached a member who came back during it

**Found by** a model that tested messages from outside.

**How it showed.** No notification and no unread mention, also after the lockdown.

**Cause.** The post could have been backdated, so it was marked, and a marked post mentioned nobody for good. A device that first came after the lockdown did get the mention.

**Fix.** Such a mention is stored as waiting. The store's writer lets it count, and announces it, once all may post in its channel again. That includes one from the second in which the lockdown began.

An upgrade lists the unread marked posts. The rows do not say why they were marked, so the log decides: one that names the member waits likewise if its author is still in, and a lockdown but no timeout came after it. So does one that names a role of the member.

**Tests.** `e2e::shown::a_mention_from_before_a_lockdown` and `so_does_one_that_an_earlier_version_swallowed`.

**Cost.** One look into an empty index for each commit.
