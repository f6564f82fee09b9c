# Reading a move's copies back

**The problem.** A move believed acknowledgements. With all three new relays dropping what they had acknowledged, it [exited with 0 and left 16 of 120 posts](attacks-on-lanes-copies-and-reports.md#limits-that-were-confirmed).
Each of its two comparisons found the posts missing, sent them again, and called that done.

| Option | Verdict |
| --- | --- |
| Compare again until a pass copies nothing | It lists all history once more, however little the last pass copied |
| Ask for a count | Stock relays need not have one, and junk would make it up |
| **Have each target list 16 of its copies again** | Chosen (`replication/comparison/pass/read_back.rs`) |

The sample is the copies with the lowest ids, which are hashes, so it takes no randomness. A target that does not list them all is not said to have the scope. Without a majority that has it, the old relays stay.
A relay that drops a quarter passes once in a hundred times. Small losses show too: the second comparison copies little but what the first one's targets have dropped, so its sample is mostly those.

**Cost.** At most 16 small requests to each target for each scope in which anything was copied, and only in a move or a refill that someone has asked for. The log is not sampled: its envelopes can be given new dates, and members hold it.

**Test.** `hostile::moves::the_old_relays_stay_while_most_new_ones_acknowledge_copies_and_drop_them`, with one to three liars of three.
Its first liars stored each copy for one tick, and the move passed. We take it that another comparison's copies lay there as they were listed, and did not trace it. They now store none.

**What is left.** A relay that lists its copies and drops them later. Until then it is an honest one, so no test before the old relays go can tell.
