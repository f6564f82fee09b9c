# Chat overtakes its author's ban (open)

**Who found it.** A model that traced the broken `silence` of [`shortage-without-room`](shortage-without-room.md).

**How it shows.** Seed 53052 on eight crowded cores broke `silence` 157 times, and half of that scenario 139 times. The checker now says when each post was written, and when its reader folded the ban.
Posts from up to 38 s after the ban was saved were shown, some within a second of being written. No reader showed one after she had folded the ban. So the judge was right.

**Cause.** Only an idle member, or one on a new connection, asks the relays for bans before she shows chat. Any other trusts that her primary has sent them first. That fails in two ways:

1. She holds the ban, but it waits for a missing parent. Her own sends are then held, and chat was not.
2. She has been paused or starved, and her primary lacks the ban. The chat in her sockets is shown at once, and the ban takes a fetch. Starved readers ran in bursts about 24 s apart.

**Fix of the first.** While a signer's gap holds our sends, live messages by the lower ranks that their waiting bans and kicks name are held too. If the past never comes, the messages are shown when the sends go.
It costs nothing without a gap, and a look through the waiting events for each message during one. It [ended too soon](waiting-ban-holds-posts-too-briefly.md) at first. We took this for the whole cause, wrongly: the half scenario then broke `silence` 186 times.

**Fix of part of the second.** A client that has missed a timer, and has had no quorum's answer since nor for 8 s, holds chat for a sync as an idle one does. That costs one sync after a pause, and a wait of a round trip or at most 2 s.
A client that is not paused pays nothing. But a quiet reader's next timer can be 20 s away, so a shorter pause went unnoticed until the pulse below.
With both fixes the half scenario broke `silence` 37 times, on more processor time than before, so the counts do not compare.

**The pulse.** A client that is not idle now asks to be woken every 4 s, and counts 4.25 s without running as a pause. That wakes no part and sends nothing. It costs a quiet reader 15 wake-ups a minute, and a comparison for each input.
Counting any 8 s of silence as a pause would need no timer, but nearly every message in a quiet channel would wait a round trip, so it was not built.

**Still open.** Chat waits only 2 s for the sync. A starved reader, or one on a very slow line, shows it before the answers come. The scenario was not played again.

**Other attempts.**

| Chat waits for a sync | Pauses of 13 to 60 s in the test | Cost |
| --- | --- | --- |
| After a timer was missed by 8 s | Right only from 30 s | Not measured |
| For up to 2 s, if no quorum has answered for 8 s: `!core.is_fresh()` in `may_lack_ban` | All right | Every reader syncs all relays once in 8 s while chat comes, and that message waits a round trip. Of 51 nearby tests, it broke the budget of `costs::direct_messages_for_their_recipient_and_for_a_bystander`. It was not timed, nor played at scale |
| [The same without the 2 s limit](../trials/holding-chat-while-stale.patch) | Not played | The half scenario broke `silence` 3 times, by posts from before the ban. But it showed only two thirds as many messages a second, on even less processor time, so the runs do not compare |

The second changes the path of every message, and the pulse does as much for a pause.

**Tests.** In `hostile::overtaking`: `a_ban_that_waits_for_its_past_holds_its_targets_posts` failed before the fix, and `but_not_for_good_if_that_past_is_withheld` guards it.
`a_reader_who_was_paused_takes_in_a_ban_before_its_targets_later_posts` failed before the second fix, and with its pauses of 13 to 20 s before the pulse. `but_not_if_she_is_slow_to_read_the_answers` is the expected failure.

## Closed by a third verdict

Chat that has waited 2 s in vain is marked until a quorum answers. See [the decision](../a-third-verdict.md).
