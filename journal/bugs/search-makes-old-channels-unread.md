# A newcomer's search made old channels unread

**Found by** a model that tested messages from outside.

**How it showed.** Fetching history for a search marked a channel unread for a post from before he joined.

**Cause.** Stored posts were counted from the read mark, which is 0 in a channel that was never opened.

**Fix.** They are counted from the joining, if that is later. Mentions and conversations are counted as before.

**Test.** `store::tests::unseen::posts_from_before_joining`.

**Cost.** None.
