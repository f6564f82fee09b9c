# Four alarms that were not traced (open)

Found by models that tested the clients from outside, mostly with random steps. None has a known cause, a test or an attempt at a fix.

| What showed | When |
| --- | --- |
| `search` exited with 4 while every relay was up | Once, at 9124ba18, in a run with outages, moves and an upgrade |
| `search` exited with 4 after a move, with one relay down | Once, at 883ffca8 |
| `search` exits with 4 while the first of eight relays is down | After a community grew from one relay on 0fc936e and was upgraded. [`dms` did so too](added-relays-lack-blocks-and-requests.md) |
| `read` exited with 1 and "you are not in this private channel" | Once, at 883ffca8. It may be [`their-conversation`](their-conversation.md), which was fixed later |
