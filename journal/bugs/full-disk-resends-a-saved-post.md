# A post that was sent from a full disk went out again to a newcomer

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A post was queued offline, the disk filled, and the relays came back and saved it. After a restart it was sealed again under the newest key, so a newcomer without history read it, even if its author had deleted it elsewhere.

**Cause.** Frames do not wait for the disk, so the stored post still looked as if it had never been sealed. Only a stored sealing led to the check of its audience.

**Fix.** Before such a post goes to a wider audience, the client asks the relays for its member's own posts since it was written, as slow mode does. If it is among them it is not sent again, and is listed as unconfirmed.
See `crates/client/src/outbox/unrecorded.rs`.

A model that tried to break this found that `moot status` and other short commands then ended before the answer, and so never sent a post that was truly unsent. The client now counts as busy while it asks.

Another found two holes. A private channel's newcomer was not counted if she had got the community's key before history was withheld, also with a sound disk. And a search that a change of relays cut off passed for an empty answer. Both are mended, but only the first is shown by `nor_does_one_in_a_private_channel…`: the second is a race that it does not hit.

**Rejected.** Holding sends while the disk is known to be full: the sealing can be the first write that fails. Having every sealing wait for the disk would add a sync to each send.

**What was left.** It looks under the first 16 keys from the post's writing on. A run that stays offline through more rotations than that, and then sends from a full disk, is not noticed. Nor is a post that was queued under a clock over 15 s fast, since the look begins at its date.

**Test.** `hostile::resent_posts::nor_does_one_whose_sending_never_reached_the_disk`.

**Cost.** One query for each channel, at a start that finds a queued post whose audience has grown. Later posts wait for its answer.

**Closed** by [one queue](../one-queue.md). A post that waits is stored as never sent, and is not sealed until the disk has taken that back. One that may be out, and would reach new readers, is held. The test is `hostile::resent_posts::full_disk_resends_a_saved_post`. The test is a plain assertion.

**Reopened, and closed.** That hold stopped unattended bots, and a rolled-back disk was still looked for under 16 keys only. The look now covers [every key since](../work-that-has-waited.md), and nothing is held for it.
