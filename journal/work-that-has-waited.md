# Work that has waited

[Attacks](attacks-on-one-owner-and-one-queue.md) on [the one queue](one-queue.md) showed that it held some work which nothing had overtaken, and let some go which it should have kept back. The tests are `hostile::waited_work`.

## A post after a crash

Frames do not wait for the disk, so a stored post without a sealing may have gone out. If someone without history has joined since, a second copy would show it to her.
The queue held every such post, and every deletion too. That happened in 3 of the simulator's 300 compound seeds, where the simulated member had been taught to resume it. A bot resumes nothing.

| Option | Verdict |
| --- | --- |
| Hold it | An unattended bot never sends it, and a deleted post stays up |
| Sync the disk before each sealing | A sync for every post, and a rolled-back disk lies all the same |
| Look under the first 16 keys, as a0c9632e did | It misses a copy that was sent later |
| **Look under every key since it was queued, 16 to a search** | Chosen. A private channel takes each pair of batches. It is done only if the audience has grown |

The search passed over a key that had not come within 10 s, and the post then counted as checked. It now waits for each key since the post was given, and after 60 s the post is held.

A post that is found is listed as unconfirmed, as before. Offering the found envelope again would let it be called saved, but was not built.

## A post behind a queued ban

| Option | Verdict |
| --- | --- |
| Keep a moderator's posts back after any ban of hers | In a wave she would be silent for 38 s, or force a rotation with each post |
| Queue a rotation with each queued ban, as `--now` does | It misses bots, earlier releases' queues and bans that were signed on a dead line, and rotates for a cancelled ban |
| Mark the posts that are given while the ban is queued | The usual `send` comes on reconnecting, just after the ban was signed |
| **Note each removal that was late, and seal nothing until the key has changed** | Chosen. The device rotates only if a message is waiting |

Staff who may ban and not rotate wait for a steward after such a ban. No preset is like that.

If the removal is held, or turns out void, the posts and edits that were waiting behind it [went out to its target](attacks-on-the-second-fixes.md#post-passes-a-held-ban). Those are now held, where the target could read them.
Later ones go, so that she is not silenced until she looks at her outbox.
Seed 1 under load met this at once, and `sends_complete` called the two held posts stuck. The black box now excuses a held post whose device had been given a removal before it that was not saved.

## Reactions

A reaction is now a subject of its own, by post and emoji, and is held behind a contrary one that its device had not seen.
Counting toggles in place of dates needs no question, but lets the device that toggled more often win, even with true clocks.
Reactions have no address of their own, so one that has waited costs a search for the member's own messages in that channel. If that fails it is held, as an edit is. At first it went all the same, and so by its date.

Writing this showed that an edit of a held post was cancelled as it was given, by the rule that an edit replaces the held ones.

## Seeds

`hostile::queue_at_random` gained an episode with reactions, newcomers and queued bans. Its seed 14 showed that resuming reset a post's basis, so that a copied home sent it again to newcomers.
Of 36 further seeds, 215 failed on the test's own model. It did not know that an edit which a later one has replaced counts as cancelled, and is refused if a backup brings it back.
