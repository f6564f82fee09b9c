# Playing Old Harbour whole

**The question.** Does `old-harbour` fit in 32 cores and 64 GB, does it keep its promises and limits, and what is the bottleneck if not?

**The answer.** It fits, in 56 GB, and **it fails**. It breaks `adoption`, `convergence`, `sends_complete` and `delivery`, and meets only the two limits on lockouts,
which mean little when most raiders never got in. It was played whole on one new seed, 31, and not on three.
Unread marks fill the relays' lines from the start. If members already have their marks, the crowd still overloads the machine, and three promises break.
With a fifth of the load, returns take up to four times their limits, joins twice and pages eleven times.

**Played again** on seed 47, with cheap marks and [shorter returns](a-return-in-few-round-trips.md), it fits in 40 GB and **still fails**. It breaks `adoption` and `delivery`, and meets 3 of its 19 limits.
[The last section](#played-again) has that run, and the others describe seed 31.

## The runs

One virtual machine of 32 AMD EPYC cores and 64 GB, in release builds without LTO. Each was played once, on the same past.

| | The file | With `start_unread` | A fifth |
| --- | --- | --- | --- |
| What differs | Nothing | Those online at the start have their unread marks | A fifth of those online, of each group, of churn and of messages. 70 s to warm up, and `--trace` |
| Report | [old-harbour.json](../results/old-harbour.json) | [old-harbour-unread.json](../results/old-harbour-unread.json) | [old-harbour-fifth.json](../results/old-harbour-fifth.json) |
| Members, and those who run the app | 6,280 and 235 | The same | 1,256 and 196 |
| Memory at the peak | 56 GB | 43 GB | 26 GB |
| Violations of `adoption` | 2,162 of 38,772 | 314 of 27,591 | 1 of 5,530 |
| `convergence` | 216 of 11,660 | 0 | 0 |
| `sends_complete` | 54 of 34,060 | 1 of 34,431 | 0 |
| `delivery` | 95,274 of 4,333,346 | 43,081 of 4,417,135 | 0 |
| The other promises | Kept, but `silence` had no case | Kept | Kept |
| Limits met | 2 of 19 | 2 of 19 | 5 of 19 |

**No run is of a commit on main.** The builds have the changes of f37c7b95 in the first column and of a40a3c62 in the others, before these were rebased. So they lack the last changes to starts, marks, joins and
checkpoints in 9773aafe. The fifth's first 50 s of load shared the machine with the first run's checker.

    moot-lab prepare scenarios/old-harbour.toml --seed 31 --history past
    MIMALLOC_ALLOW_THP=0 scripts/where_time_goes.py moot-lab scenarios/old-harbour.toml report.json --seed 31 --history past --keep run

Both folders were on XFS, so that 235 homes of 220 MB and eight relays share their blocks. That disk ignored flushes, so no wait here includes a real one.
Without huge pages, 108 members took 8.6 GB and not 13.6, in one look at each.

## Where the time goes

The past took **283 s** to build (goal: 300; [the floor](building-an-old-past.md) is about 230). The run took 460 s by design, and stopping and judging 209 s more.
The table has seconds, for members who run the app. "Never" means not by the end.

| Wait | Limit for the 99%, on a phone | Floor on a phone | The file: half | 90% | 99% | A fifth: half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| From sending to reading | 0.5 | 0.1: half a round trip each | 1.6 | 40 | Never | 0.17 | 0.31 | 0.61 | 2.8 |
| Adopting a key | 2 | 0.05 | 0 | 0.28 | Never | 0 | 0.02 | 0.09 | 2.0 |
| A return | 2 | 0.7: 5 round trips and 200 KB | 11 | 73 | 133 | 4.4 | 6.4 | 11.7 | 11.7 |
| A join | 5 | 1.9: 8 round trips and 1.26 MB | Never | Never | Never | 8.0 | 13.4 | 14.1 | 14.1 |
| A page of 50 | 1.5 | 1.0: 6 round trips and 480 KB | | | 160, of members who share | 6.3 on a phone | | 18 | 18 |

In the whole run, 15.9 cores computed, 6.8 were in the kernel, 5.8 were idle and the host withheld 3.5. In the fifth, 20.5 were idle. The figures below are threads, on average over the whole run's load.

| Threads | Computing | In the kernel | Waiting for a core | For the disk |
| --- | --- | --- | --- | --- |
| Members who share | 10.1 | 1.9 | 59.8 | 0 |
| Members who run the app, with their stores | 3.3 | 1.2 | 21.6 | 1.8 |
| Relays | 2.8 | 2.8 | 10.7 | 0.7 |

**Why the last were last.** In the whole run, they waited for others. By 115 s each working relay had sent 1.3 to 1.6 GB, which is all that its line carries. The median delivery took 0.3 to 0.6 s until the crowd came,
and 25 s at its end. By then 150 threads wanted a core, so from about 90 s on the run measures the machine as well as the product.
With `start_unread` the median was 0.17 s before the crowd and 6 s in it, while the lines had room and threads queued as before. Half of its returns took 12 s, and of its joins 8.5 s.
In the fifth the last were on weak lines.

## What fills the lines

The seven relays that answer have 700 Mbit/s, and 600 while one has no power.

| Load | The sum | Mbit/s |
| --- | --- | --- |
| Chat at the peak | 1,000 active members × 11.5% of 300 messages a second × 516 B | 142 |
| Returns | 1,800 × 200 KB in 60 s | 48 |
| The raid's joins | 300 × 1.26 MB in 90 s | 34 |
| Marks in the first 30 s, at one envelope each | 4,000 members × 562 channels that get a post × 516 B | 309 |
| The same, as built | An idle member received 2.2 MB more than with `start_unread`, which is 1.9 KB for each channel | 1,140 |
| Returners' marks, as built | 1,800 × about 1,000 channels × 1.9 KB in 60 s | 460 |
| Newcomers who verify | 420 × 46 MB, if they took it within 240 s | 640 |

The first four rows need 533. So **the lines' arithmetic excuses no miss in delivery, returns or joins:** marks cost too much. With `start_unread`, the relays sent 120 to 200 Mbit/s before the crowd.
They sent about 500 during it, and 690 for the last minute, when chat was back at 100 messages a second. Returners' marks and verifying are the suspects for that, and were not told apart.

**One limit is forbidden by a line,** as keys are now stored. Fifty old messages lie under about 37 epochs whose keys the reader lacks, and each takes 13 KB of pieces. That is 480 KB, or 2.4 s at
1.6 Mbit/s, and a weak line's page is allowed 2 s. A day's keys would have to come in one small envelope.

## What is slow with room to spare

From the fifth's traces. Medians are for home, phone and weak lines.

| | Median | Why |
| --- | --- | --- |
| A return | 3.2, 4.4 and 6.1 s, and 430 to 700 KB | About 30 round trips in a row. Fetches of control events begin with 4 ids and double, and each key piece takes a list and a fetch. In one of 520 KB, 256 KB was chat, which is fetched for marks and followed channels before she may send |
| A join | 5.4, 7.3 and 13.1 s, and 1.27 MB | In one on a phone: 2.5 s for the checkpoint, 2.3 s for the log since, and 2.4 s until the steward's answer and the key |
| A page | 2.7, 6.3 and 11.1 s | Key pieces, level by level. A first page also lists 2,500 former staff, 900 at a time |
| Memory | 245 MB at most (limit: 100) | Not traced. A steward who checks a checkpoint reads the whole fold, and a first page reads every former term |

The fifth's one violation is an admin who shares, and took 20 s to adopt a key at 201 s. It is not traced.

## What was fixed on the way

| Symptom | Cause | Now |
| --- | --- | --- |
| The checker needed 5 GB | A bitmap of each event's past | A full prefix and the rest. It takes 2 to 3 GB and three minutes in all |
| A keyring of 10 MB for each member who shares | | Those last online together share the old keys. Homes are copies of one store |
| Homes reported locked files | A new archive's sweep went through the whole log under its write lock | It is bounded. No test shows it |
| A return took 6 s at a twentieth of the age | It waited 2 s for the black hole, and a page 4 s | A lone relay that never connects is not waited for. `hostile::sending` |
| A return took 526 KB more at the full age | Each relay went through 200,000 events for a quiet owner's newest, and sent the founding batches | Members look back a week from their last mark. Staff still pay. `hostile::quiet_owners` |
| The first whole run used up 64 GB at 190 s | While a rotation waited, each event had a returner go through 40,000 rotations. That read her whole saved fold | Only later ones are read. `hostile::ageing` |
| An eighth of the app's processor time, during pages | Each look at the marks read the terms of all former staff not yet listed | Only those that can bear on the time. No test shows it |
| A page of 50 fetched 2.6 MB of keys | The app asked for 200 messages on opening a channel | It asks for 64 |

The walk through the rotations is also the likeliest cause of `young-harbour`'s collapse as the raiders joined. That scenario was not played again.

## Vouchers

`scenarios/faults/voucher-{lies,removed,absent,spoiled}.toml` play a hostile, a removed and an absent voucher and a spoiler, with 76 members on real relays. Each passed once.
With 7 s to warm up on a loaded machine, three kept every promise but had members late at the start, so they now have 30 s. `doctored::checkpoints` breaks each of the checker's exceptions.

## Where the lab is not a real member

Homes have no stored positions, and no note of which former staff have been listed. Both make a return and a first page dearer than for someone who opens the app daily.
Returners' unread marks are found afresh, as they would be after reading every channel.

## Played again

One whole run of the unchanged file on a new seed, 47, with the same commands and the same kind of machine and disk: [old-harbour-47.json](../results/old-harbour-47.json).
The host withheld 0.5 cores, where it had withheld 3.5, which accounts for some of the gain.

**It is not of a commit on main.** The release build, without LTO, is 8c409147 with an early form of 8e58f6e1. It lacks later work on the peak: members going idle during a wave of bans,
a backlog spread over all relays, and a quicker start for marks.

| | Seed 31 | Seed 47 |
| --- | --- | --- |
| Building the past | 283 s | 234 s |
| Memory at the peak | 56 GB | 40 GB |
| Violations of `adoption` | 2,162 of 38,772 | **113** of 27,615 |
| `delivery` | 95,274 of 4,333,346 | **8,854** of 4,296,759 |
| `convergence` and `sends_complete` | 216 and 54 | 0 and 0 |
| The other promises | Kept | Kept |
| Limits met | 2 of 19 | 3 of 19: both lockouts, and joins on a weak line |
| From sending to reading: half, 90%, 99% | 1.6 s, 40 s, never | 0.30, 6.0 and 35 s |
| A return | 11, 73 and 133 s | 7.2, 15 and 61 s, and 609 KB at the 99% |
| A join | Never | 5.0, 13 and 14 s. The 99% on a phone is 5.004 s, against 5 |
| A page, at the 99% | 160 s, of members who share | 68 s |
| A member's memory (limit: 100 MB) | 254 MB | 251 MB |

| Seconds of the load | 0 to 90 | 90 to 120 | 120 to 150 | 150 to 180 | 180 to 240 |
| --- | --- | --- | --- | --- | --- |
| Delivery in the median second: half | 0.17 s | 0.29 s | 3.3 s | 0.48 s | 0.18 s |
| 99% | 0.4 to 0.6 s | 0.84 s | 46 s | 9.4 s | 0.44 s |

So it is now calm before the crowd, and calm again 30 s after it. The 50 late adoptions that the report lists are all of the rotation at 128 s, and its 50 missed messages were sent from 118 to 136 s. Over the whole load, 20 cores were busy and 61 threads waited for one.
In the crowd 5 or 6 were idle. The relays also reported full lines. The run was not traced, so it does not say which of the two held members up, or what a return takes there with room to spare.

## Next

1. Play it on the present build and on several machines, to tell the product from the lab in the crowd.
2. A return downloads three times its limit. Count what is left by kind.
3. Old keys by the day, for pages.
4. Trace a member's memory, and what stops a steward who is asked for a checkpoint.
