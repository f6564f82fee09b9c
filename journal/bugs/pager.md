# Two series of pages disturbed each other

Found by the model that [let posts move](resent-posts-are-shuffled.md).

**How it showed.** By reading: two connections stand at the same anchor, one from before a post moved past it and one from after. Neither gives a `pager`. The first then gets the post twice.

**Cause.** Both had the number 0, so the second's bookmark replaced the first's.

**Fix.** Each connection has a number of its own. Without a bookmark of its own it takes the latest of the others, so a series survives a reconnection.

Two series on one connection still need a `pager` each, since their calls are the same bytes. And a fetched post still moves to its first copy's date, past any page. Otherwise the order of arrival would decide its place.

**Test.** `store::tests::moves::two_connections`.
