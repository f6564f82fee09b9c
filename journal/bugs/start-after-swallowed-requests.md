# One stall made a client wait half a minute for a swallowed request

**How it showed.** In [seed 10136](../runs/under-load.md#two-that-were-open) of the check under load, a member's send took 16 s with five sound relays in reach.

**Cause.** The wait before asking a relay again is three times what its last answer took, up to 45 s. Her first requests of relay 6 were held for 10 s, by a lie and then by a partition. The next were swallowed, so she waited 30 s for them.
That fits the record: the partition ended at 94.1 s, and she caught up at 126.4 s. The record has no requests, so the cause is shown by the test and not by the seed.

**Fix.** Requests that were under way together count as one round, since one stall delays them all. One slow round at most doubles the first wait. The whole margin needs two in a row.

| Considered | Why not |
| --- | --- |
| Go by the quicker of the last two answers | A sync is repeated during a stall, so both are slow |
| Forget the wait once a sync is answered quickly | That sync may be what is swallowed |
| Do the same on relays without feeds | `hostile::peak::a_page_from_stock_relays` then fails. Such a relay sends every envelope again when it is asked again, on a line that those have filled. The test here passes on them without it |

**Cost.** A relay whose answers and syncs both begin to take over 8 s is asked twice in two rounds, and not in one. At first that held for slow answers alone, which the pool's test of a relay that takes twenty seconds forbids. So an answer is now doubted only if a sync was slow meanwhile.

**Test.** `hostile::stalls`. Without the fix its stall of 10 s fails on relays with feeds.
