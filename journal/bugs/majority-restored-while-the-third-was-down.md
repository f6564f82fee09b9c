# A loss is not reported if the other relays were down (open)

Found by a model that tested the operator's and owner's tools from outside.

**How it shows.** One of three relays is down, and a post is saved on the other two. Those are restored from backups, and the third returns. `read` and `search` exit with 0 without the post.
So they do after a rescue, if one relay is dead and the others are restored.

**Cause.** `Lack::of` calls a time lost only if every relay's store began without it.

**Why it is open.** A relay does not say when it was down, so to a reader the third looks like one that was up and held everything. Reporting a loss whenever as many stores as save a message were replaced together would mark for good every community that has restored two of three relays and lost nothing.
A relay could publish the times at which it did not serve. That is a change of protocol, and was not tried.

**Test.** `hostile::lost_posts::a_post_is_called_lost_if_the_two_relays`, expected to fail.
