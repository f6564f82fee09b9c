# Four large envelopes kept the owner's line full

It was what was left of [heavy syncs](heavy-syncs.md).

**How it showed.** A moderator published 180 KB once, on eight stock relays. In the next four or five minutes the owner, on a line of 1 Mbit/s, was sent 14 to 49 MB, and she kept reconnecting.
Of 32 starting times, nine made her ban of the moderator take 45 to 79 s. A plain member could send each time.

**The cause.** Each stock relay sends the four envelopes whole to every question that they match, and eight copies take the line 15 s. Answers waited behind them for so long that the client took them for dropped.
It asked again, which queued more copies, and then gave up the connections, and the new ones began it all again.

**The fix.** While large events from stock relays keep arriving at 250 kbit/s or more, on any connection, nothing that such a relay owes is given up (`Congestion` in `crates/pool/src/stock/line.rs`). The owner is then sent 6 to 11 MB, loses no connection,
and signs the ban at once, at each of the 32 times.
At first every large event counted, and a member then waited behind megabytes of an answer that she had cancelled (`hostile::false_marks::a_heap_under`). Only the first four events of such an answer count now.

A heap of sixteen still kept the loop going, and once its author no longer counted as busy her ban took 85 s. So an ending that has waited 15 s now also stops reading a junior whose newest 16 envelopes come to over 128 KB, however old they are. That ban takes 20 s.

**Tests.** In `hostile::stock_tricks`: `nor_do_they_put_off`, `nor_do_they_keep` and `nor_does_a_larger_heap`.

**The cost.** While such events keep coming, a request that a stock relay has really dropped is made again up to 45 s later, and a dead connection to one is found that much later. Relays with feeds are not affected.
If an ending has waited 15 s, and an honest junior's newest events are that large, what the signer has not read of them by then is void if it is that junior's term that ends.

**What is left.** A heap of sixteen keeps a steward's slow line full until its author is removed. That is counted under [a moderator's stream](stream-delays-members.md).
