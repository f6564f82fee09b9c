# A post that was on its way passed for a refill (partly fixed)

Found by a model that tested the core under load.

**How it showed.** All relays died as a post left, and were restored from backups, three of them 12 s after the others. A new device's `read` exited with 0 without a post that had been saved since the backups.

**Cause.** For a loss of under ten minutes, only envelopes from the last 7 s before the *youngest* store were taken for ones that a sender was still offering. The post had gone to the oldest.

**Fix.** After a backup the 7 s count from the oldest store, however short the loss.

**Cost.** Relays that are restored in turn raise a false alarm if all that was said since the backups is from the last 7 s before the first.

**What is left.** After a wipe, a channel that is under ten minutes old keeps the old rule, since [relays that were wiped in turn just after a first post](restored-public-channel-passes-for-whole.md) would call it lost.

**Tests.** `hostile::lost_posts::a_post_that_was_on_its_way_to_the_first`. `a_post_that_was_on_its_way_in_a_young_channel` is expected to fail.

**Since the verdict.** Fixed. Under [one verdict](../one-verdict.md) no envelope is a sign of anything. An old post is again offered to relays that have lost its time.
