# Four alarms that were not traced (open)

Found by models that tested the clients from outside, mostly with random steps. Only the third has a test, and no fix was tried for any.

| What showed | When |
| --- | --- |
| `search` exited with 4 while every relay was up | Once, at 9124ba18, in a run with outages, moves and an upgrade |
| `search` exited with 4 after a move, with one relay down | Once, at 883ffca8 |
| `search` exits with 4 while the first of eight relays is down | After a community grew from one relay on 0fc936e and was upgraded. [`dms` did so too](added-relays-lack-blocks-and-requests.md) |
| `read` exited with 1 and "you are not in this private channel" | Once, at 883ffca8. It may be [`their-conversation`](their-conversation.md), which was fixed later |

The third repeats without an upgrade: found a community on one relay, add others, and stop the first. Reads then need the added relays' marks of the copy, and `relays add` writes none.
It also showed after a steward had run for the next 30 s, which was not traced. `e2e::moved_history::a_search_is_whole_without_the_first_relay` shows it, and is expected to fail.

The check under load has a fifth, in seeds 13309, 14009 and 14033. Beside a stock relay, one relay was wiped or restored about 100 s before two others went down, and some devices' reads were incomplete. By reading, no mark proved the refill yet.

**How it ended.** [Since then](../a-verdict-right-both-ways.md) `relays add` ends with a tally, which fixes the third, and a search asks again for time that it had found lost. The fifth needed a tally after the refill, which now follows within seconds. The others were not played again.
