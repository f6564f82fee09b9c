# The peak, before and after the work on herds, the app and the relay

Where the time goes at 7224acf9, and after that work. **The peak still does not fit 32 cores,** and [the last section](#what-stands-in-the-way) says why.
[The lab's share](the-labs-share-of-the-peak.md) has what was changed in the lab, and what each change gained.

## Before, where processors are not the limit

Tidewater on 25 virtual machines: one of 6 cores for each relay, five of 8 for the unshared members and stewards alone (now `worker --timed 5`), and twelve of 8 for the crowd.
One run each, on seed 8101. Traffic went through a tunnel, and the hosts withheld up to half of some machines. Most senders are of the crowd and share a thread, so their wait for a key is overstated.

| | The floor | a0c9632e | 7224acf9 |
| --- | --- | --- | --- |
| Send to read: half, 99%, in ms | 12, 23 | 17, 174 | 23, **614** |
| The median second's p99 | | 37 | 70 |
| Seconds of 400 with a p99 over 250 ms | 0 | 23 | **73** |
| … of those, from 1 s before a rotation to 3 s after | | 22 | 42 |
| A key is adopted, a return, a join: 99%, in s | | 0.13, 3.1, 4.3 | 0.18, 4.5, 4.6 |
| Cores: members, relays | 2.9, 3.0 | 21.0, 7.8 | 33.5, 10.0 |
| A member's memory, in MB | | 43 | 100 |
| Promises | | Kept | Kept |

One of a0c9632e's five timed workers left no record, and its members did not run the app. **The last were last because everyone acted at once.** Between events the p99 was about 50 ms.

- **Each rotation** costs 0.5 to 2 s at the 99%, in both releases. In those ten seconds a relay takes two to three times the requests, and the packet path of its machine fills.
- **The start of a wave** costs 15 slow seconds, and is new. A relay takes 7,000 requests and serves 350,000 stored results a second, against 1,600 and 21,000 just before. The first 12 s of the run look the same.
- 17 other slow seconds, of 0.3 to 0.7 s, are new and not traced.
- **It does not come to rest.** For the 40 s after the last message, the relays still sent 150 MB/s, mostly the three liars, and the crowd kept 12 cores busy. a0c9632e did much the same.
- An honest relay sends 800 Mbit/s. Together the relays send about 1 KB for each delivery of 84 bytes of text.

Old Harbour, on the same machines with each relay capped at 100 Mbit/s and seed 8102, failed with processors to spare. `bans_batch` and `adoption` broke six times each, the p99 was 13 s, and 15 of 19 limits were missed. Every line was full from 115 to 185 s.

Neither was played on many machines again, so this section has no "after".

## Before, on one machine

`audience-10000` on seed 8103, in turns on 32 quiet cores, with files on disk. Six patches to the lab's scheduling, the roster and dozing had once given 129 ms on a faster machine, with files in memory.

| | p50, s | p99 | Cores | Promises broken |
| --- | --- | --- | --- | --- |
| 7224acf9 | 1.5, 1.2, 0.9 | Infinite, infinite, 6.5 s | 30.5 to 30.8 | Five, five and three |
| With the patches | 2.9, 1.3, 1.2 | Infinite in all | 29.2 to 30.2 | Five in each |

## Half-way, on one machine

Two benchmark machines of 32 Zen 4 cores, one for each build. Release builds with frame pointers, under a profiler at 29 Hz, with files on disk. No run waited over 100 s for the host.
A cell with two figures has seeds 8201 and 8203, and the runs with 10,000 have 8202. Waits are of the members who share nothing.

61be40be has the first changes to dozing, the idle app and refills. It also had a fault, mended since, by which a relay could [take loopback for a full link](bugs/relay-misjudges-its-line.md). We did not see whether it did so here.

| 5,000 connected | 7224acf9 | 61be40be | 61be40be, relays first |
| --- | --- | --- | --- |
| Send to read, in ms: half | 60, 83 | 221 | 20, 20 |
| … 90% | 786, 860 | 1,573 | 40, 41 |
| … 99% | 1,982, 2,523 | 3,441 | **557, 471** |
| … the last, in s | 24, 38 | 27 | 36, 1.8 |
| Silence, 99%, in s | 1.3, 1.3 | 1.1 | 0.44, 0.46 |
| Adoption, 99%, in s | 0.53, 0.59 | 0.36 | 0.21, 0.21 |
| A return, in s: half, and the last | 6.6 and 10, 5.0 and 9.0 | 7.9 and 13 | 1.6 and 3.9, 2.0 and 4.2 |
| A returner's first send, 99%, in s | 9.8, 8.5 | 13.5 | 3.9, 4.7 |
| Cores: computing, in the kernel, idle | 19.5, 6.0, 6.0 | 20.0, 6.0, 5.1 | 17.2, 5.5, 9.1 |
| MB/s on loopback, and to the disk | 430, 204 | 453, 190 | 386, 217 |
| Memory and disk, in GB | 33, 14 | 33, 14 | 32, 15 |
| Promises | Kept | **`delivery` 10 times** | Kept |

| 10,000 connected | 7224acf9 | 61be40be | 61be40be, relays first |
| --- | --- | --- | --- |
| Send to read, in s: half, 90%, 99% | 1.5, 22, infinite | 3.3, infinite, infinite | 0.36, 1.9, **4.3** |
| Silence and adoption, 99%, in s | 36, 8.4 | 46, 3.5 | 1.2, 0.42 |
| A return, 99%, in s | 61 | 60 | 11 |
| Cores under load, and from 10 s after it | 30.5, 31 | 30.5, 30 | 29.3, 3.8 |
| Memory and disk, in GB | 60, 16 | 62, 16 | 52, 19 |
| Promises broken | Five | Four | `adoption` 3,951 times, `delivery` 23,461 |

Threads that ran, and threads that waited for a core, on average, with 5,000 connected:

| | 7224acf9 | 61be40be | 61be40be, relays first |
| --- | --- | --- | --- |
| Readers who share | 5.6, 9.7 | 6.1, 11.1 | 5.0, 3.7 |
| Idle members who share | 2.3, 10.6 | 1.8, 9.2 | 1.6, 4.1 |
| Active members who share nothing | 3.0, 15.6 | 3.0, 17.2 | 3.0, 5.6 |
| Passive ones, returners among them | 1.5, 6.0 | 1.3, 7.1 | 1.1, 3.1 |
| Stewards, and readers who arrive | 1.8, 13.2 | 2.1, 18.5 | 1.6, 5.2 |
| Relays' shards, of which there are 16 | 4.5, **6.4** | 4.7, **7.4** | 4.5, 0 |
| Liars' fronts | 1.2, 1.2 | 1.2, 1.4 | 0.9, 0 |

**The product's own gain was small at that point.** The start of the wave is no longer slow, idle members cost a fifth less, and passive apps wake 2,000 times a second in all, from 7,000.
The total did not fall until relays went first, and that gain is the lab's. One run of the middle column cannot tell a gain of a core from noise.

## After: the product's share alone

`audience-5000`, in turns on a third such machine, on seeds 8301 to 8303. **Both sides have the same lab,** with relays at real-time priority. Only the third pair ran under the profiler.

| | The product of 7224acf9 | 7cee5d61 |
| --- | --- | --- |
| Send to read, in ms: half | 24, 27, 33 | 19, 19, 22 |
| … 90% | 248, 422, 655 | 32, 31, 116 |
| … 99% | 1,458, 1,475, 2,228 | **242, 303, 1,098** |
| … the last, in s | 6.5, 16, 20 | 2.0, 15, 7.5 |
| Silence, 99%, in s | 1.1, 1.3, 1.6 | 0.44, 0.44, 0.75 |
| A return, 99%, in s | 6.0, 5.0, 5.4 | 1.4, 2.0, 7.5 |
| A returner's first send, 99%, in s | 6.1, 3.0, 5.6 | 1.5, 2.0, 7.6 |
| Cores | 25.1, 25.3, 25.8 | 22.3, 22.3, 24.0 |
| … idle members who share | 2.1, 2.2, 2.3 | 1.6, 1.6, 1.7 |
| … passive apps, and their blocking threads | 2.2, 2.1, 2.1 | 1.2, 1.4, 1.3 |
| … readers who share | 5.1 in each | 5.1, 5.1, 5.3 |
| Waited for the host, in s | 2, 58, 20 | 3, 3, 60 |
| Limits missed | 5, 4, 5 | **0,** 2, 4 |

Every run kept every promise. The changes to the product were not timed one by one at this size.

## After: everything, with 10,000 connected

`audience-10000`, in turns on a fourth, on seeds 8401 to 8403. 7224acf9 has its own lab, so this is the product's gain and the lab's together. The floor is 12 ms for half, 23 for 99%, and 5.9 cores.

| | 7224acf9 | 6020efb3 |
| --- | --- | --- |
| Send to read, in ms: half | 1,606, 1,229, 1,065 | 614, 40, 80 |
| … 90% | 28,312, 11,272, 3,637 | 2,785, 487, 623 |
| … 99% | Infinite in each | **8,061, 1,491, 1,540** |
| … the last, in s | Infinite in each | Infinite, 21, 15 |
| Silence, 99%, in s | 50, 38, 14 | 2.0, 0.75, 0.82 |
| Adoption, 99%, in s | 30, 6.9, 2.6 | 0.53, 0.52, 0.60 |
| A return, in s: half | 57, 48, 39 | 3.5, 1.5, 1.4 |
| … 99% | 65, 58, 48 | 10.5, 4.9, 4.4 |
| A returner's first send, 99%, in s | Infinite, 56, 49 | 13, 5.1, 5.0 |
| Cores under load | 30.5, 30.6, 30.8 | 28.9, 27.4, 28.3 |
| … computing, in the kernel, idle: the mean | 24.6, 6.4, 0.9 | 22.4, 5.9, 3.3 |
| Cores from 10 s after the load | 31, 30, 21 | 3.7, 3.6, 3.4 |
| MB/s on loopback, and to the disk: the mean | 763, 150 | 662, 188 |
| Memory, in GB | 57, 59, 54 | 52, 47, 48 |
| Disk, in GB | 16, 16, 17 | 18, 18, 17 |
| Waited for the host, in s | 42, 9, 2 | 54, 10, 3 |
| Promises broken | Four, five and three | **`adoption` 299, 1,086 and 63 times.** In the first, `delivery` 66,426 times too |

**It is late, and no longer collapses. No run kept every promise.** No run broke `bans_batch`, `convergence` or `sends_complete` any more.

## Why the last are last

They wait for a core. With 10,000 connected, some thread of readers hardly slept in 49 to 83 seconds of 100, and about 17 to 27 threads of unshared active members were waiting at any time.

| When | The p99, with 10,000 | More cores, at 61be40be | On what |
| --- | --- | --- | --- |
| From the returners on, for 15 to 45 s | 2 to 8 s, and over 30 in the worst run | 8, which fill the machine | Checking packs 1.1, folding 0.4, the saved fold 0.4, the archive 0.4 |
| The first 6 s, with a rotation | 1 to 4 s | 9 | Idle members' unread marks 0.6, relays' sending 0.5 and alerts 0.3, the first joins 0.6 |
| A few seconds at each other rotation | 0.5 to 4 s | 6 | Relays' sending 0.3, idle members' keys 0.2 |

In two of the last three runs, the first breach of `adoption` that the report lists is at the first rotation, at 10.3 and 10.6 s. All were of members who share: the others' slowest took 2 s. Whether idle members wait there for a core or for a rule is not traced.

**Ten deliveries were lost in a calm stretch.** The plan shows how for the first: its reader was disconnected from 27 to 46 s, its author posted at 29 s and left at 41, and a rotation came at 43.
The same seed passed when that rotation came at 39 s, before the leave. Earlier runs in which one reader lacked seven messages of one channel may be the same. [It did not reproduce in a small community.](bugs/peak-loses-a-leavers-posts.md)
By reading, the client does that on purpose: it stores such a post as unverified, since it [could be backdated](bugs/returner-loses-a-kicked-members-posts.md). The checker excuses that only for bans and kicks. It has not been reproduced, and is open.

## What stands in the way

**Processor time.** 10,000 connected take 28 cores, and latency holds only up to about 22. These are from the last run of 6020efb3, by kind of thread and then by module over all threads.

| Threads | Cores |
| --- | --- |
| Readers who share | 8.1 |
| Relays: shards, writers, readers | 5.9, 0.7, 0.5 |
| Members who share nothing: active, passive, their archives' writers, and passive ones' blocking threads | 2.7, 1.3, 0.9, 0.4 |
| Idle members and arrivals who share | 3.0, 0.9 |
| Stewards, and readers who arrive | 1.5 |
| Liars' fronts | 1.3 |

| Work | Cores | What might lessen it, untried |
| --- | --- | --- |
| `sendto` and `recvfrom`, for 333,000 packets a second | 2.7, 0.9 | Fewer and fuller frames, above all of ids |
| The pool's receiving, its log of ids and its subscriptions | 1.5, 0.3, 0.2 | Fewer ids for each delivery |
| An unshared reader's check of each post's signature | 1.5 | Checking in batches |
| The relays' signatures | 1.4 | |
| The kernel outside system calls and page faults | 1.1 | Fewer wake-ups |
| The relays' feeds, and their stored envelopes | 1.0, 0.5 | |
| The client's reader, junk and dispatch | 0.4, 0.3, 0.2 | |
| Folding, and checking packs | 0.4, 0.2 | It comes all at once, so it is worth more than its mean |
| The lab's sharing, loops, witness and recorder | 0.5, 0.3, 0.2, 0.3 | |

**Memory.** 47 to 52 GB after 100 s, by when the workers have grown by 0.2 GB a second. At that rate the whole of Tidewater, of 400 s, will not fit 64 GB. **It was not played.**
In a small run, members who share nothing took about 55 MB each. By first touch that is the fold of those who join or return, and the roster and directory of 40,000 names.

## Smaller scenarios

Single runs on four cores that compilers shared, at a load of 45 to 190. So they cannot tell the product's faults from the machine's.

| Scenario | Build | Outcome |
| --- | --- | --- |
| `slow-ban`, `busy-stage`, `removed-keep-posting`, `relays-lose-power`, `relays-discard`, `eight-liars` | 61be40be | Passed |
| `return-after-200-epochs` | 61be40be | Promises kept. Returns took 3.2 s of 2, and joins 6.5 of 5 |
| `ban-wave` | 61be40be, and about 7cee5d61 | Promises kept. **Four epochs against a limit of three, both times,** and a p99 of 1.5 and 1.2 s against 1. 7224acf9 made four too, at a p99 of 11 s |
| `evening-of-outages`, at half its members and rate | About 7cee5d61 | **`delivery` 87 times,** and a p99 of 10 s. The listed ones were sent just as a relay hung, which members gave up 15 s later |
| `evening-of-new-ranks`, the same | About 7cee5d61 | **`adoption`, `delivery` and `sends_complete`,** with a p50 of 4 s. The machine was at its fullest |
