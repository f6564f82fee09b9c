# Each deletion fetched all the earlier ones

**Found by.** A model that tested the client from outside.

**How it showed.** A bot deleted 800 of its posts in a channel that it did not follow. That took 20 s and 186 MB.

**Cause.** An edit or a deletion first looks for earlier edits from the member's other devices. Each look fetched all the channel's edits and deletions since the post, and nothing remembered it.

**Fix.** A run remembers which seconds it has looked at. For deletions, a look at the present does for a second, or for four times as long as it took. The 800 take 1 s and 0.6 MB, as when the channel is followed.
The stored gaps stay open. Such a look ends with the first relays that are enough, so a liar can hide an edit from it, and pages must not rely on it.

**Test.** `runtime/tests/deleting_many.rs`.

## The first fix let an earlier edit win

**Found by.** A model that tested the change from outside.

**How it showed.** One account has two devices, and B's clock is 0.8 s ahead. A, B and A edit one post within a second, each saved before the next, in a channel that they do not follow.
Readers then showed B's text for good, for eight posts of eight. 7224acf9 shows A's last edit.

**Cause.** Edits shared the look at the present too. So A had not seen B's edit, and dated its own before it.

**Fix.** Every edit looks at the present itself. Only deletions share a look, since a deletion wins whatever its date. All eight posts now show A's last edit.

**Test.** `runtime/tests/editing_in_turn.rs`. Its devices have one clock, so it checks that an edit first fetches what the other device has just saved.

**Cost.** Each edit takes a round trip, and fetches the channel's edits and deletions of at least the last 15 s again. In one run each, on a busy machine with a development build and one relay,
200 edits took 3.4 s and 11 MB, and 800 took 22 s and 147 MB. So a quick batch of edits has lost nearly all of the gain. A followed channel needs no look.

## What is left

A deletion in a batch does not see an edit that another device has saved since the shared look, usually within the last second. The post is deleted all the same.
But if that edit names someone new, the deletion is not addressed to them, so they may keep the mention until they fetch the channel's deletions. This is from reading the code, and no test shows it.
