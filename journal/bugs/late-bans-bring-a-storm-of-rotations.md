# Late bans brought a storm of rotations

**Found by.** A model that played Old Harbour on 25 machines, and then reduced it to three moderators on real processes.

**How it showed.** A moderator who bans and chats heard nothing from most relays for 9 s. She then signed rotations of her own, seconds apart, and her next bans waited up to 46 s behind them. That broke `bans_batch`, and each rotation cost about 2 s of all the relays' lines.

**Cause.** A ban that is unsigned or unsaved after 9 s is *late*, and holds its author's messages until the key has changed. Her next message put a `Rotate` in front of all her work. That passed for a rotation that a person had asked for: it ignored turns and the batch, and moved every address. No ban could pass it, so those behind it became late too.

**Fix.** A late ban queues nothing. The stewards' schedule answers it like any other. A device that is no steward keeps to the same schedule while a message waits, and takes its turn after all the stewards that it knows of.
Kicks, bans and pardons pass a rotation or an approval that is waiting, unless something that they would pass is about the same account.
Once the ban is signed, only public channels wait. A private channel has its own hold if the target was in it, and a conversation with the target has ended.

**Not done.** Leaving the wait behind her own work out of the 9 s. A ban that had waited so would let her next post reach its target, with nobody told. Lateness now makes no work, and a ban no longer has that wait.

**Tests.** `hostile::late_bans`. `hostile::waited_work` still shows that the target reads nothing.

**Cost.** In a wave, her public posts wait for the batch, which is up to 38 s. A lone ban has its rotation at once, as before.

In a wave of 165 bans, in which three of six moderators heard nothing from three of five relays for 12 s, with 24 members online and one run each:

| | Before | After |
| --- | --- | --- |
| Rotations that broke `bans_batch` | 3 of 5 | 0 of 2 |
| Silence, p99 | 11 s | 5 s |
| Send to read, p99 | 16 s | 33 s |
| Pairs of a post and a follower that were never timed | 0 | 5 of 1,256, with `delivery` kept |

Those three moderators wrote much of that chat. A run that ends under 38 s after such a ban can end with their posts still waiting.
