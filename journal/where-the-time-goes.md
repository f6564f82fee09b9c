# Where the time goes at the peak

The whole of Tidewater on a0c9632e, before any speed work: 14,000 members played, 3,000 messages and 583,000 deliveries a second, 11 rotations, three lying relays.

    scripts/where_time_goes.py target/release/moot-lab scenarios/tidewater.toml report.json --seed 6001

[Later runs](the-peak-with-the-app.md) have members who run the app.

It is one run, on an otherwise idle virtual machine of 32 AMD EPYC cores, whose host withheld 0.1 of a core. Every promise and limit held.
The load is at full size, but the members and relays are threads and processes of that one machine, so "machines" below means members. Waits are of the members who share nothing.

## How long it took, beside the limit

| | Folkmoot | The limit | Times the limit |
| --- | --- | --- | --- |
| Send to read, the typical one | 16 ms | 12 ms | 1.3 |
| Send to read, the slowest 1% | 93 ms | 23 ms | 4.0 |
| Cores busy: members | 13.7 | 2.9 | 4.7 |
| Cores busy: relays | 5.7, and 1.2 for the liars' fronts | 3.0 | 1.9 |
| Bytes on the wire | 643 MB/s, with TCP's headers, uploads and the liars' second hop | 399 MB/s, from relays alone | under 1.6 |

**How the limit was counted.** A program with no product logic carried the same traffic on the same machine, for 36 s: eight relay processes that verify, sync and fan out, 112,000 sockets, and members who sign, parse, hash and deduplicate.
It has no decryption, fold, databases, joins, returns or liars, so it is a floor and no design would reach it. Its latency is mostly the relay's tick of 20 ms, which ours has too.
With a tick of 5 ms it had a median of 5 ms and a p99 of 17 ms, on 8.3 cores. Its first three starts failed, as 5 s were too few to connect here.

## Each phase

| Wait, in ms | Half | 90% | 99% | Last | The long tail |
| --- | --- | --- | --- | --- | --- |
| Send to read | 16 | 26 | 93 | 9,437 | 9,411 |
| A ban, until its target is silent | 12 | 66 | 950 | 1,049 | 983 |
| A saved rotation, until it is adopted | 87 | 329 | 627 | 776 | 447 |
| A return after 200 epochs | 737 | 2,812 | 3,150 | 3,150 | 338 |
| A first join | 1,531 | 2,404 | 2,749 | 2,749 | 345 |

## What the threads did

In cores, as the mean of the 400 s. The kernel's time is mostly sending and receiving. Disk waits were sampled every 2 s, and the rest are the kernel's own counts. Otherwise a thread was waiting for a frame or a timer.
These cover the whole run, and were not split at the 90%.

| Threads | How many | Computing | In the kernel | Waiting for a core | Waiting for the disk |
| --- | --- | --- | --- | --- | --- |
| Readers who share work | 25 | 5.44 | 0.93 | 1.77 | 0 |
| Idle members who share | 28 | 1.78 | 0.19 | 2.42 | 0 |
| Stewards, and readers who must catch up | 190 | 1.35 | 0.27 | 3.05 | 0 |
| Joiners and returners who share | 53 | 1.22 | 0.26 | 2.80 | 0.01 |
| Members who share nothing | 318 | 1.21 | 0.15 | 1.34 | 0.01 |
| Their databases | 516 | 0.57 | 0.24 | 0.87 | 0.82 |
| Relays' connections | 16 | 2.24 | 1.73 | 1.02 | 0 |
| Relays' queries | 16 | 0.54 | 0.07 | 0.75 | 0.12 |
| Relays' writes and compaction | 16 | 0.70 | 0.35 | 0.18 | 0.40 |
| The liars' fronts | 20 | 0.52 | 0.69 | 0.36 | 0.02 |
| **The machine** | | **15.3** | **5.3** | **14.6** | **1.4** |

11.3 cores were idle, and 217 MB/s went to the disk.

## Why the last were last

- **Up to the 90%, a message mostly waits for the relay's tick.** The median is 4 ms over the floor's, and the 90% is 26 ms. The median second has a p99 of 32 ms.
- **The slowest 1% wait for a core, in bursts.** On average a third of the machine is idle, and yet 14.6 threads are waiting to run. Of 400 seconds, 29 had a p99 over 128 ms, and 19 of those were at a rotation.
  Each of the 11 rotations made such a second. The one that came with the demotion was the worst, at 1.1 s. Four more slow seconds fell among the returners. The other six are not traced.
  So it is more work, all at once: every member opens the new epoch in the same instant. Idle members are also kept to a quarter of the cores, which is part of their wait.
- **One sender's median was 5.2 s.** [It has been seen before](the-peak-on-many-machines.md#what-is-left). A returner's first send waits for her catching up, and she may send only one, but this run does not show that.
- **Silence has a step at about 1 s.** Our guess is a lying primary that had dropped the ban, which then came from another relay. It was not traced.

## What follows

The machines are busy in bursts, so each must have less to do: first at a rotation, which still makes passes over all epochs, and then for each delivery, which costs a sharing reader 2.5 times the floor.
The relays are within twice the floor already. A shorter tick would gain 7 ms at the median for 2.4 cores, and is worth it only once the bursts are gone.

## After the redesigns

The same command and seed on d9523c8c, with [tallies, one queue and the rest](what-the-redesigns-cost.md). It is one run on another machine of the same kind, whose host withheld 0.4 of a core, so the two did not take turns.
A first try filled that machine's disk, which also held the build. **It missed the limit of 250 ms, and broke `delivery` 7 times in 225 million.** The three cases that were printed are one reader's, of messages sent half a second before the demotion, and not shown 21 s later. They are not traced.

| Wait, in ms | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Send to read | 18 | 40 | 381 | 10,879 |
| A ban, until its target is silent | 12 | 70 | 950 | 1,114 |
| A saved rotation, until it is adopted | 61 | 363 | 792 | 1,362 |
| A return after 200 epochs | 944 | 3,553 | 5,276 | 5,276 |
| A first join | 2,036 | 4,557 | 6,090 | 6,090 |

| | Before | After |
| --- | --- | --- |
| Cores computing, and in the kernel | 15.3, 5.3 | 16.7, 5.4 |
| Members', and relays' | 13.7, 5.7 | 15.2, 5.9 |
| Threads waiting for a core | 14.6 | 28.3 |
| The median second's p99 | 32 ms | 43 ms |
| Rotations | 11 | 12, which is the limit |
| The worst reader's download, over one copy | 1.2 | 2.8 |
| Events published | 1.23 million | 1.36 million |

Every kind of thread took a little longer, by 2 to 25%, which may be the machine. But the stewards' threads waited twice as long for a core, and the backlog after the demotion lasted 13 s where it had lasted 2.
The twelfth rotation is a leave's, at the start. The worst reader is probably a tallier, who downloads the channels that she does not follow.
