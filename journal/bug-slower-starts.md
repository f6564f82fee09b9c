# Starts have become slower

**This bug is open.**

**How it showed.** Two fault scenarios that passed at 8d005a7 now fail. They were played side by side on 32 idle cores, three times at each commit, in turn. These are the p99s in seconds.

| | 8d005a7 | 8370f60 | Limit |
| --- | --- | --- | --- |
| `return-after-200-epochs`, catching up | 1.1, 1.4, 1.2 | 4.3, 4.3, 4.4 | 2 |
| `return-after-200-epochs`, joining | 4.6, 4.5, 4.5 | 7.3, 6.5, 7.4 | 5 |
| `strict-relays`, catching up | 3.5, 3.6, 3.5 | 7.8, 7.3, 7.1 | |
| `strict-relays`, joining | 3.5, 3.6, 3.5 | 7.6, 7.2, 7.9 | |

In `strict-relays`, three quarters of the members are not caught up when the load begins, so the lab calls the run failed.

**The likely cause.** Several fixes have added questions that must be answered before a first send, and a connection takes one question about the log at a time. The largest is probably the
[search for buried removals](bug-uncited-at-start.md), which takes a round trip for each 16 removals since the last pack. Part of the loss is older than that search. Neither part has been traced.

**Why the fixes stay.** Without them a member can send under a key that someone who is banned still holds.

**Tests.** `make faults ONLY=return-after-200-epochs` and `make faults ONLY=strict-relays`. They measure time, so they are not part of `make test`.
