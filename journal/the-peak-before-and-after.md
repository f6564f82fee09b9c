# The peak, before and after the work on herds, the app and the relay

Where the time goes at 7224acf9, and after the first half of that work. **The peak still does not fit 32 cores,** and [the last section](#what-stands-in-the-way) says why.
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

## Before and after, on one machine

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

**The product's own gain is small in these runs.** The start of the wave is no longer slow, idle members cost a fifth less, and passive apps wake 2,000 times a second in all, from 7,000.
The total did not fall until relays went first, and that gain is the lab's. One run of the middle column cannot tell a gain of a core from noise.

## Why the last are last

With relays first and 5,000 connected, most seconds have a p99 under 64 ms. The others are of three kinds:

| When | The p99 | More cores | On what |
| --- | --- | --- | --- |
| The returners' 8 s | Up to 4 s | 9, which fill the machine | Checking packs 0.9, folding 0.3, the saved fold 0.4, the archive 0.6, page faults 1.2 |
| The first 4 s, with a rotation | Up to 2 s | 9 | Idle members' unread marks 0.5, relays' sending 0.7, page faults 0.8, the first joins |
| One or two seconds at each other rotation | 0.1 to 1 s | 7 | Idle members' keys 0.5 |

The cores are from the middle column's profile. With 10,000 the returners leave the machine 40 s behind, and it catches up only when the load stops.

**Ten deliveries were lost in a calm stretch.** The plan shows how for the first: its reader was disconnected from 27 to 46 s, its author posted at 29 s and left at 41, and a rotation came at 43.
The same seed passed when that rotation came at 39 s, before the leave. Earlier runs in which one reader lacked seven messages of one channel may be the same. [It did not reproduce in a small community.](bugs/peak-loses-a-leavers-posts.md)

## What stands in the way

- **Processor time.** With 10,000 connected the machine is full at 29.3 cores, against the floor's 5.9. Readers who share take 8.0, relays 7.6, members who share nothing and their stores about 7, idle members and arrivals 3.7, stewards 1.6 and the fronts 1.4.
  The profile is flat. The largest single costs are signatures, 1.3 cores on the relays and 1.4 in unshared readers, and the relays' `sendto`, 1.0.
- **Memory.** 52 GB after 100 s, and the workers grow by 0.2 GB a second, part of which is the returners. So the whole of Tidewater, at 400 s, will not fit 64 GB. **It was not played.**
  In a small run, members who share nothing took about 55 MB each. By first touch that is the fold of those who join or return, and the roster and directory of 40,000 names.
