# Judging a change of all the relays under load

**How it showed.** In 15 of 22 seeds of the check under load that changed all eight relays, the check called itself too busy. In seeds 6093 and 6095 the change never ended, and nobody could say why.

**The cause was the proxy.** One Python process carries all traffic, and a move triples that. A profile showed three kinds of waste.

- To learn whose a new connection is, it searched every process, and did so again every 50 ms while any process was starting. The later it was, the more clients gave up and connected again. That took up to a third of its time.
- Each process that it woke took its core, so it waited for up to half of the time while other cores were idle. They now run under `nice`.
- Python's garbage collector kept going through the growing record.

With those gone, both seeds were judged on 178b0d5, both changes ended, and nothing was lost. A move on eight stock relays, or among liars at 15 messages a second, can still be too much for it.

**The check was also blind during a move.** It judged no deadline from the first step to the last, no `log` for being current, and no read for a message that only new relays held. It now judges all of those,
as long as at most three relays of the old and the new together are at fault. That found one bug, `move-spoils-reads`.

**What a move costs with no fault.** Each of its three edits makes every client connect afresh and catch up. In a calm run, one member's sends were held for 12 s over the first two.
