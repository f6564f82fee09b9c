# Real faults on many machines

**The problem.** The lab's faults are its own: its power loss is SIGKILL, which keeps the page cache, and its partitions are
a switch in the member's transport. A real fault could not even be judged, since the checker holds a member to every deadline
unless the plan has taken it away. This is an independent review: its author wrote none of the product.

## How the checker is told

| Option | Verdict |
| --- | --- |
| Infer absences from the records, such as a gap in a member's frames | No. A client that hangs would excuse itself |
| Say afterwards what happened | No. Workers reduce their records on the spot, and an excuse could be fitted to the result |
| **Say beforehand, in a file that becomes part of the plan** | Chosen. It needed no change to any rule of the checker |

[The file](../crates/lab/README.md#real-faults) makes members away, or puts them on a side, through the same code as the lab's own
faults. What befalls relays alone excuses nobody, and nor does a slow disk, a wrong clock or a bad network. Where we looked (runs
1 and 7), the pauses, partitions and power cuts began 0.1 to 2 s after the declared time.

A destroyed worker would take its record along, and with it every control event that its staff had signed. The checker's log
would have holes, and `authority` would be skipped for all who held those events. So such a machine is cut off first, hands in
its record, and is destroyed 20 to 30 s later.

## The runs

These are all that were started. All had Tidewater's history of 40,000 members, all but the controls its three liars, and the 8 relays
had VMs of their own. One more VM gathered the records and merged them, except from run 8 on, where a relay's did, and in run 14, which was merged elsewhere. Traffic went through a user-space tunnel, one thread on each VM, with an
MTU of 60,000. The processors were AMD EPYC, shared with other tenants.

The rehearsal on 100 machines came after, and not before, the large runs as intended: whenever we had asked for them earlier, fewer were offered.

| | Relays, workers | Scenario | Commit | Promises | p50, p99 in ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 and 6, of 1 core | `ten`, every fault | 49a99c5, with this lab | All held | 13, 324 | **Failed**: the scenario's cap of 10 a second had no room for 3 messages. It is now 20, for the same load. A script of ours had to be started again by hand |
| 2 | The same | 25 s; a relay that never syncs loses power | The same | | 73 (p99) | **Failed, as it should**: its database would not open again |
| 3 | The same | The same, but only its journal is never synced | The same | `retrievable` broken | | **Failed, as it should**: 2,569 acknowledged messages lost |
| 4 | The same | `ten`, every fault | The same | All held | 12, 248 | Passed, with no repair by hand |
| 5 | 8 of 4 cores, 32 of 3 | `tidewater-short` | 9ed0da2 | All held | 21, 85 | Passed, and met every limit |
| 6 | The same | **Tidewater**, a relay without power from 200 to 260 s | 9ed0da2 | **Six broken** | 62, infinite | [Below](#tidewater-tips-over-at-a-rotation) |
| 7 | 8 of 2 cores, 24 of 3 | `hundred`, every fault | 213d55f | All held | 16, 223 | Passed, with no repair by hand |
| 8 | 8 and 41, of 8 cores | **Tidewater**, a relay without power from 200 to 260 s | ac1fe33 | **Two broken** | 45, 12,583 | [Below](#tidewater-again-sharing-nothing) |
| 9 | 8 of 8 cores, 192 of 2 | The same | 832e3ba | **Three broken** | 156, 22,282 | [Below](#on-200-machines) |
| 10 | 8 and 26, of 8 cores | The same | 937afe1 | Not judged | | **Failed**: 540 members filled each worker's 8 GB disk, and none left a record |
| 11 | 8 and 34, of 8 cores | The same | 937afe1 | All held | 27, 291 | [Below](#every-promise-on-42-machines). Two limits of 250 ms missed |
| 12 | 8 of 8 cores, 93 of 3 | The same | e953136 | All held | 36, 623 | [Below](#on-101-machines). Three limits missed |
| 13 | 8 of 2 cores, 92 of 1 | `hundred`, every fault | e953136 | All held | 21, 340 | Passed, with no repair by hand. Its slowest adoption took 3.6 s, and its worst reader downloaded 10 copies |
| 14 | 8 and 6, of 1 core | `ten`, every fault | 9adb5d8 | All held | 15, 248 | Passed, with no repair by hand. Its slowest adoption took 0.5 s. This one was run by the authors, its later faults began up to 6 s late, and the worker to be destroyed was only cut off |

Nobody shared anything, except in runs 5 and 6. "Every fault" is, in 240 s under load and through a ban wave: three power cuts on
relays; a slow disk, a full disk, a pause and a clock two hours out, each on a relay and on workers; a two-way partition that leaves
the majority three liars and two honest relays; a one-way partition in each direction; 30 s of 80 ms and 1% loss; and a worker and
a relay destroyed. Run 7 checked 12.9 million deliveries and 961,000 acknowledgements and fetches. Its slowest adoption took 3.1 s.

Runs 2 and 3 are the control. A preloaded library made `fsync` do nothing, which shows that the cuts do lose unsynced writes and that
the checker sees it. In runs 1, 4, 6, 7 and 8 the unmodified relay lost power eleven times in all, and lost nothing that it had acknowledged.

    moot-lab worker scenarios/machines/hundred.toml --share-nothing --troubles scenarios/machines/hundred-on-24.troubles.toml ...

## What a relay's machine carries

From run 5, in the wave: 10,000 connected and 620,000 deliveries a second.

| | Honest | Liar, with its fronts |
| --- | --- | --- |
| Packets a second, in and out | 23,000 to 28,000, and 24,000 to 34,000 | 14,000 to 25,000, and 12,000 to 23,000 |
| MB a second, in and out | 4.8, and 106 to 202 | 4.5, and 26 to 35 |
| Cores: the relay, the fronts | 0.9 to 1.0 | 0.7 to 0.8, and 0.3 to 0.6 |
| The tunnel's thread | 49 to 57% | 42 to 49% |
| Retransmissions a second | 7 to 190 | 12 to 22 |

The tunnel is full at about 55,000 packets a second each way, so there is less than twice the room. Measured from outside, the busiest
of these VMs used 85 to 94% of their four cores in run 6, since the host's work for the network counts too.

## Tidewater tips over at a rotation

For 220 s the median second's p99 was 57 ms. The power cut cost one second at 393 ms, and the first returners little. The rotation at
221 s was the first with only four honest relays. In those five seconds an honest relay's packets rose from 33,000 in and 40,000 out to
51,000 and 59,000, its tunnel filled, and it retransmitted 9,000 a second. The p50 was 3.7 s by 225 s.

It never recovered, even in the 50 s after the load stopped. By then the tunnels had room, but the relays used 2 to 2.5 cores instead of
one and took in three to five times the bytes, and stewards had made 20 rotations in all. So the clients' own requests kept the overload
going; which requests, we did not see. `adoption`, `convergence`, `sends_complete`, `delivery`, `silence` and `lockout` were broken, and
the other twelve held. That commit was not played again, and we do not know whether it would have tipped without the power cut.

## Slow, though no promise is broken

- **With a bare quorum that includes liars, a few senders wait.** In run 7's two-way partition, 7 senders on the majority's side (3% of
  the messages) were held for 12 to 15 s, until the next rotation or the heal. Run 1 showed the same, and run 4 did not. Our reading is
  sending condition 1: a liar that has dropped the current rotation does not count for a client that has connected since. It is unconfirmed.
  That run's 18 infinite pairs are all such messages, whose readers had moved on before they were saved.
- After a one-way partition heals, the p99 is 2 to 4 s for two or three seconds.
- In runs 5 and 7 one sender's median was 1.8 to 3 s. We did not find out why.

## Asking for 1,000

With the overload mended on one machine, we asked again. The provider's allowance changes from minute to minute.

| UTC, on the day of the runs | Asked for | Offered |
| --- | --- | --- |
| 06:28 | 101 | 41: runs 5 and 6 |
| 06:48 | 101 | 33: run 7 |
| 07:13 | 1,000 | 3 |
| 07:20 | 1,000 | None |
| 07:30 | 500 | None |
| 07:40 | 400 | 6 |
| 07:50 | 250 | 49: run 8 |
| 08:14 | 99, to repeat run 8 at aa09da7 | None |
| 09:43 | 700, all that our budget would then pay for | 207: run 9 |
| 10:19 | 400 | None |
| 10:30 | 200 | None |
| 10:40 | 200 | 34: run 10, and 8 more for run 11 |
| 12:35 | 101 | 20 |
| 12:44 to 13:43, seven times | 101, and once 44 | None |
| 13:53, 14:08 | 101, near the most that the rest of our budget would pay for | 101: runs 12 and 13 |

Fewer than nine cannot give each relay a VM, so we waited.

## Tidewater again, sharing nothing

Run 8's report is `results/many-machines.json` at b15fdbd. It came after
the client was taught [to recover from an overload](recovering-from-overload.md). It failed, by far less than run 6, and missed six of its eight limits.

- **`adoption`, twice.** Members took 13.5 and 20.8 s over the rotations saved at 217 and 331 s.
- **`delivery`, three times.** One reader never showed three messages, in two channels, sent between 235.53 and 235.98 s. It had 215 s, the
  last 85 of them calm, so this looks like a hole in what a client fetches again and not like slowness. [Such a hole](when-a-relay-comes-back.md) was found later.
- 44,855 of the 225 million timed pairs are infinite. By the checker's rules, those that are no violation were saved too late for their reader, who had
  moved on, or had a sender who was removed meanwhile. We did not look at them singly.

It tipped between 202 and 205 s, at the cut itself: the returners came at 210 s and the next rotation at 216 s. Readers had favoured the relay
that died. It was sending 286 MB/s, against 73 from the one whose host withheld 3.5 of its 8 cores. For each running relay:

| Seconds | 100 to 195 | 200 to 255 | 270 to 360 | 365 to 400 | 405 to 445, no load |
| --- | --- | --- | --- | --- | --- |
| Honest: thousands of packets in, a second | 20 to 31 | 41 to 51 | 39 to 55 | 22 to 27 | 1 to 4 |
| … the tunnel's thread | 47 to 78% | 82 to 92% | 88 to 96% | 57 to 69% | 12 to 31% |
| … retransmissions a second | 30 to 34 | 1,100 to 1,800 | 400 to 3,900 | 800 to 1,000 | 0 to 7 |
| … MB in, a second | 4.5 to 5.0 | 7.5 to 9.9 | 7.7 to 10.6 | 4.6 to 5.7 | 0.2 to 2.1 |
| … MB out | 73 to 286 | 154 to 254 | 171 to 231 | 142 to 193 | **3 to 120** |
| … cores | 0.9 to 1.1 | 1.9 to 2.0 | 1.9 to 4.0 | 1.2 to 4.4 | **0.1 to 4.2** |
| Liars: MB out | 26 to 36 | 96 to 228 | 89 to 160 | 14 to 29 | under 1 |

So the tunnels gave way, and the relays' cores did not. But the clients doubled what they sent, to every relay, and kept it so for 100 s after the
eighth was back. From 203 to 365 s the median second had a p50 of 1.0 s and a p99 of 21 s. It ended when the bans did.

**Some clients never stopped asking.** With the load over, three relays went on sending 270 MB/s between them, no less at the end than at first,
and the one that had lost power spent 4.2 cores on it. About half of the workers took 6 to 23 MB/s, the same ones throughout, and the rest 2 to 5.
We did not see which request it is. No promise covers it, and it may be part of why recovery took so long.

## On 200 machines

Run 9 was the largest, and the worst since run 6. `adoption` was broken in 17 of 114,610 cases (the slowest 32 s), `silence` in 120 and `delivery` in 5,686 of 228 million.
A few readers recur throughout the samples of each, and some had not shown a message by the end. The other fifteen promises held. From outside, the median VM used 52% of its
two cores at 50 s and 78% at 330 s, when five or more were at 100%, and 37 to 59% of its memory.

With more peers a relay's tunnel gathers fewer packets into one, and it was full at 30,000 to 45,000 a second. So the run tipped at the start of the wave, with all eight relays up,
recovered after 85 s, and tipped again for good when the returners came after the power cut. The liars' packets went from 14,000 to 40,000 a second, as members
went back to them. After the load, one relay was still sending 200 MB/s to what looked like 75 clients.

That led to [a slower pace under congestion](recovering-from-overload.md#asking-for-less), and to the review that found
[a loss of messages, and why listings were so long](when-a-relay-comes-back.md). **We could not have 200 machines again**, so those mends are unproved at that size.

## Every promise, on 42 machines

Run 11's report is `results/many-machines.json` at 9a64079. It is run 8 again on nearly the same
hardware, and differs from run 10 only in eight more workers and in where they kept their files.

| For each honest relay that was running | Run 8 | Run 11 |
| --- | --- | --- |
| Thousands of packets in, a second, during the cut | 41 to 51 | 26 to 35 |
| … the tunnel's thread | 82 to 92% | 58 to 89% |
| … retransmissions a second | 1,100 to 1,800 | 48 to 217 |
| The liars' MB/s out, during the cut | 96 to 228 | 35 to 44 |
| MB/s out once the load had stopped | 3 to 120 | 0.2 to 1.3 |

The p99 was 291 ms, against a limit of 250. The median second's was 78 ms before the wave, 143 ms in it, and over 400 ms from the cut until the wave ended. The busiest relay's
tunnel was nearly full during the cut, the busiest workers were at about 90%, and the hosts withheld up to 3 of a relay's 8 cores. We did not separate those. The worst reader
downloaded 2.8 copies, one sender's median was 8 s, and 14 pairs were infinite without breaking a promise.

## On 101 machines

Run 12 is `results/many-machines.json` at 0b33b0e7, and is [summarised](runs/speed.md#on-many-machines). With half the machines of run 9 it did not tip, at the wave or at the cut. The median
second's p99 was 119 ms before the wave, 164 ms in it, 295 ms during the cut and 242 ms from then to the wave's end.

It was slower than run 11, though the client had since been made to ask for fewer writes. The workers were smaller, so a burst had 3 cores and not 8, and the tunnels had more peers: during the cut those of
the honest relays were 72 to 85% busy, and dropped up to 420 packets a second. We did not separate the two. One lone ban took 4.5 s to lock out, presumably the wave's first, whose rotation carries
a minute's joins and leaves. The worst reader downloaded 2.7 copies, and 30 pairs were infinite without breaking a promise.

## For a larger run

- Ten residents who share nothing warm up in 6 s of one core, and 30 s is enough to allow. Under `ten`'s load they take 0.2 of it, and 570 MB.
- A worker needs 8 MB of the history, and a relay 370 MB.
- Run 6 left 381 MB, gathered in 14 s, and took 116 s to merge on 4 cores. The checker folded each of 321 different heads in turn, and now
  does so on every core. That has been checked to give the same report on run 7, which is too small to show a gain.
- Run 8's members, who shared nothing, used 154 cores and 500 GB in all, and 20 MB of disk each, which run 10 forgot. Its 230 MB of records were merged in 17 s on 8 cores.
