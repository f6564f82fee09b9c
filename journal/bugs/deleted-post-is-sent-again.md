# A deleted post was sent again in slow mode

**Who found it.** A model that tried to break [the fix for hidden posts](slow-mode-hides-a-saved-post.md) on real processes.

**How it showed.** A saved post was deleted on another of its author's devices, or by a command beside her app. It also lost its turn, so the device that saved it sent it again.
A follower who joined after the deletion was given its text, in 4 of 15 plays. Whole reads were right. Those plays lost the turn through [a change that was then undone](slow-mode-overtakes-two-posts.md), but a late rival did the same.

**Cause.** Only a deletion that went through the same process's outbox ended the watch on a saved post.

**Fix.** The member's deletions that come from the relays end it too, and drop a post that already waits for its next turn. A device may not follow the channel, or may have been off.
So the look that precedes a sealing goes back to when the post was written, if it may have been out before. That holds though slow mode has ended meanwhile.

**Cost.** Such a look names every epoch since then, not the newest 16, and fetches the member's own messages of that time. It is also made for a post that was queued before a restart. A post's first sealing in the run that wrote it costs nothing more.

**Tests.** `hostile::slow_mode::nor_one_that_another_device_has_deleted` and `nor_one_whose_deletion_it_has_to_ask_for`.

## What was left

A model that tested the fix from outside found two neighbouring cases. The causes are read from the code, and no fix has been tried.

| Bug | How it showed | Cause | Expected to fail, in `hostile::slow_mode` |
| --- | --- | --- | --- |
| `deleted-post-is-sent-again` | With no slow mode, one of three relays took a post. Its author deleted it on another device. The first returned 40 s later and sealed it afresh. A follower who began after the deletion was shown it, and stored it as not deleted. Whole reads were right | Only `SlowMode::hold` looks for deletions | `deleted_post_is_sent_again` |
| `resent-post-lacks-its-edit` | In slow mode, a saved post was edited on another device, lost its turn and was sent again. A follower who began after the edit was shown the earlier text | `SlowMode::hear_of` takes in deletions, but no edits | `resent_post_lacks_its_edit` |

### The look names every pair of keys

The fix caused this one, which the same model found. One post was queued offline in a private channel in slow mode, and then the keys changed. These are debug builds, on 320 kbit/s for each connection.

| Rotations of the community and the channel | With the fix | Before it |
| --- | --- | --- |
| 200 and 50 | The first command took 13.6 s | 2.6 s |
| 400 and 200 | Each command took 20 s or more and began the look afresh, so the post stayed queued through four. A running app sent it within 45 s | Sent within 5 s |

Read from the code: `own_posts::search` names one author for each pair of epochs, though only about their sum were ever current together. No fix has been tried.
`hostile::slow_mode::look_names_every_pair_of_keys` counts those authors, and was expected to fail.

## Closed by a third verdict

Slow mode sends no saved post again, which ends `resent-post-lacks-its-edit`. See [the decision](../a-third-verdict.md).

**Closed** by [one queue](../one-queue.md). In any channel, a post's amendments are read before it is sealed again. They have an address of their own, so no look names every pair of keys. The test is a plain assertion.
