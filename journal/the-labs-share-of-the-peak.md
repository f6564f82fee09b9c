# The lab's share of the peak

**The problem.** One machine plays eight relays and thousands of members, who would really have one each. With 5,000 connected the p99 was 2 s while six of 32 cores were idle,
so something other than the sum of the work was late. [The runs](the-peak-before-and-after.md) have the machines and the full tables.

**How we knew.** The kernel counts how long each thread waits for a core. The relays' 16 shards ran for 4.5 cores and waited for 6 or 7, although members were eight steps nicer.
In 69 seconds of 100, some shard hardly slept. Niceness sets a share, but a thread that wakes still waits for the end of another's turn. Our reading is that members then ask a late relay for more: the bytes on loopback were a sixth higher.

## Scheduling

`audience-5000`, one run for each figure. The first two rows took turns on one machine, and the others on a second.

| Product | The lab | p50, ms | p99, ms | Returns, 99%, s | Cores |
| --- | --- | --- | --- | --- | --- |
| 7224acf9 | As it was | 60, 83 | 1,982, 2,523 | 10, 9.0 | 25.2, 25.5 |
| 7224acf9 | [Short turns, and readers nicer than relays by only two steps](trials/short-turns.patch), with reused blocks | **274, 328** | 3,473, 2,720 | 12, 9.9 | 25.7, 26.1 |
| 61be40be | As it was | 221 | 3,441 | 13 | 26.1 |
| 61be40be | All members at `SCHED_IDLE`, and trimming | 24 | 1,786 | 5.5 | 23.4 |
| 61be40be | **Relays at `SCHED_RR`** | 20 | 557 | 3.9 | 22.1 |
| 61be40be | That, and four shares for a thread of readers | 20 | 471 | 4.2 | 22.5 |

With the product of 7224acf9 on other seeds and another machine, the lab as it is now had a p50 of 24 to 33 ms and a p99 of 1.5 to 2.2 s.
With 10,000 connected, the first three never caught up. The last, with trimming, had a p99 of 4.3 s and came to rest after the load. The run of the third row waited 72 s for the host, and the fifth's 2 s.

**We chose relays at `SCHED_RR`,** when there are 1,000 members or more, and 100 for each core. A relay then never waits for a member, as on a machine of its own, and nobody does less work. It needs root, and the report says whether it was on.
Scenarios with a shortage or with strangers are left as they were. `SCHED_IDLE` needs no root, but was worse, and any other program on the machine would starve the run.

**A thread of many members has four shares.** With 5,000 that gained nothing that one run can show. With 10,000, threads of readers hardly slept in 83 seconds even so.
In that trial only readers had them, and idle members broke `adoption`, as they had in an earlier one at a low priority. So now idle members have them too. That step was not measured alone, and with 10,000 `adoption` still breaks, 63 to 1,086 times where the trial had 3,951.

| Wrong guess, or left out | Why |
| --- | --- |
| That the readers' threads were the ones that waited | Raising them took cores from the relays, which then waited for 8.5. Everything was later |
| Returners at nice 17 on a quarter of the cores | It once gave a p99 of 129 ms, with returns of 12.6 s. That is starving them to flatter readers |
| Spreading the cut's returners over Tidewater's 20 s | The cut has as many unshared returners as the whole, in a quarter of the time, so its burst is about four times as dense and its tail overstated. But that would change a workload that earlier figures rest on |

[The trial's switches](trials/ways-to-schedule-the-lab.patch) are kept.

## The lab's own work

In cores, from profiles with 5,000 connected. None was timed alone.

| Change | Gain | Kept |
| --- | --- | --- |
| A thread of many members reuses its last freed blocks | Allocation went from 6.5% of such threads, with 10,000 connected, to about 4%: 0.2 cores | Yes |
| The recorder leaves a sent message's signature to the readers | 0.14 | Yes |
| The recorder does not open what comes on the log's feeds | 0.02 | No: it made the limit on downloads weaker |
| `malloc_trim` every 20 s | At most 1 GB of 32 | No |
| No huge pages | A seventh of mimalloc's memory, in a small run | No |

What is left is about 0.4 cores for the recorder, 0.8 for the lab's lines and loops, and 0.9 for the fronts, of which half is `sendto`. That is a tenth of the run, so no change to the lab will make the peak fit.

## Telling the two apart

`from_unshared_p99_ms` has only senders and readers with threads of their own. It was 418 and 623 ms where the p99 of all senders was 557 and 471. So on one machine, sharing a thread is not what makes the tail.
