# A mention from before its author's timeout never reached a member who was away

**Who found it.** A model that tested messages from outside.

**How it showed.** No notification and no unread mention, though the timeout was over when she came back.

**Cause.** The post could have been backdated, so it was marked. Marked mentions [waited for the end of a lockdown](lockdown-swallows-earlier-mentions.md), but not for that of a timeout.

**Fix.** They wait for both, and count for each author once he may post again. The post keeps its mark. Mentions that were stored before this fix are not recovered.

**Cost.** While such a mention waits, each commit reads the waiting ones of its channel.

**Test.** `e2e::shown::a_mention_from_before_its_authors_timeout`.
