# Each deletion fetched all the earlier ones

**Found by.** A model that tested the client from outside.

**How it showed.** A bot deleted 800 of its posts in a channel that it did not follow. That took 20 s and 186 MB.

**Cause.** An edit or a deletion first looks for earlier edits from the member's other devices. Each look fetched all the channel's edits and deletions since the post, and nothing remembered it.

**Fix.** A run remembers which seconds it has looked at. A look at the present does for a second, or for four times as long as it took. The 800 take 1 s and 0.6 MB, as when the channel is followed.
The stored gaps stay open. Such a look ends with the first relays that are enough, so a liar can hide an edit from it, and pages must not rely on it.

**Test.** `runtime/tests/deleting_many.rs`.

**Cost.** In a batch, an edit that another device has made since the last look is not seen first.

## What is left

That cost is a wrong answer, as a model that tested this fix from outside showed. One account has two devices, and B's clock is 0.8 s ahead. A, B and A edit one post within a second, each saved before the next.
Readers then show B's text for good, in eight runs of eight. 7224acf9 shows A's last edit, and so does this code with equal clocks. No test shows it.
