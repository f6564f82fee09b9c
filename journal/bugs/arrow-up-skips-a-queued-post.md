# After a reload, the up arrow edited the post before a queued one

Found by a model that tested the clients from outside.

**How it showed.** A member wrote a post offline, reloaded and pressed the up arrow. The box held her older, saved post, and Enter rewrote that. An edit of a queued post was not shown on its row either.

**Cause.** `editLast` knew queued posts only if the same composer had sent them.

**Fix.** It also takes them from the deliveries, and a queued post's row shows its changes.

**Test.** `after a reload the up arrow` in `queued.spec.ts`.
