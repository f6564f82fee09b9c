# Dropping one relay forgets a loss (open)

Found by a model that tested the operator's tools from outside.

**How it shows.** Two relays are restored from backups of different times, a saved post is lost, and `read` exits with 4. After `relays remove` of the one with the newer backup, it exits with 0 without the post.

**Cause.** `Lack::of` takes the last backup from the present stores. The posts from between the two backups, which a refill has brought, then pass for a sign that the later time was refilled too.

**Why it is open.** The remaining relay holds just what it would after a whole refill and a silence, so no reader can tell. The loss would have to be [in the log](restored-public-channel-passes-for-whole.md), written by the owner as she changes the list. That was not tried.

**Test.** `hostile::lost_posts::a_loss_outlasts_the_relay`, expected to fail.
