# Every member runs the app, on many machines

**The problem.** On 32 cores only a few hundred members can run the whole app, and the others share work. [The last runs on many machines](the-peak-on-many-machines.md) were made before any member ran it,
and before the fold, the feeds and the stores were redesigned. Two questions do not fit on one machine.

1. **Does Tidewater hold when no member shares anything, and an honest relay loses power at the peak?** Every promise must hold, with a p99 of 250 ms. It was 541 ms at bdc7afd7.
2. **Does `town-hall` hold when none of its 40,000 shares anything, while an honest relay's cluster loses a process and its leading broker in the spike?** Every promise and all five of its limits must hold.

**Both answers are no.** In the two whole runs every promise held, but the p99 was 1.2 s and 1.8 s. In a third, [one steward stalled](#a-steward-stalled) and broke four promises.

## How many machines

These sums were made before the runs. A machine has at most 8 cores, with 4 GB for each, and about 24 GB of disk. Its traffic passes through one thread, which is full at 55,000 packets a second.
In a rehearsal, a member who shares nothing took about 45 MB of memory, 7 threads and 23 open files. Her home took 32 MB, or up to 67 if she read much.

| | Tidewater | `town-hall` |
| --- | --- | --- |
| Members who run | 14,000 | 40,780 |
| Their memory, at 50 to 70 MB | 700 to 980 GB: 31 machines | 2.0 to 2.9 TB: 90 machines |
| Their homes | 600 GB: 25 machines | 1.8 TB: 76 machines |
| Their processors | 108 cores without the app, and up to 2.4 times that with it: 260 | In the spike, two million deliveries a second at 0.3 ms, and 40,000 at 0.005 cores: 800 |
| Machines for members | **64 of 8 cores**, half busy, since all open a rotation at once and the hosts withhold time | **128 of 8 cores** |
| For relays | 8 of 8 cores | As in the run that passed: 12 of 5 cores for liars, 40 of 3 for honest relays, and 18 of 3 for brokers |
| In all | 72 machines, 576 cores | 198 machines, 1,258 cores |

## Telling the checker of a lost process

The lab could only be told that a whole relay was destroyed, which excuses that relay from holding what it acknowledged. A cluster that loses one process is owed no such excuse.
So the file of troubles now has `process-lost` and `broker-lost`. They excuse nobody, and a process that was to be lost but leaves a record is reported as not run.

The rehearsal was `scenarios/machines/ten.toml` as separate processes on one busy machine, with two clustered relays. A process and the leading broker were killed. Every promise held.
It could not show that the lab's relays no longer started beyond loopback, where a relay now needs `--open`. The first start on real machines did, before any member ran, and the lab now passes it.

## The runs

These are all that were played, each once, on the scenario's own seed. The builds had thin link-time optimisation, in 16 units and not 4. Each run had new VMs, on AMD EPYC: Zen 5 in the first, and Zen 4 in the others.
Traffic went through a user-space tunnel with an MTU of 60,000. Each members' machine ran two workers.

| | Scenario | Machines, cores | Code | Promises | p50, p99, worst ten seconds, in ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Tidewater | 72, 576 | 78efef38 | **Four broken**, for one member | 31, 1,491, 4,260 | **Failed** six limits, and **spoiled**: two of 128 workers were given half a file by our script, and never started. [The report](../results/many-machines-stalled-steward.json) |
| 2 | `town-hall` | 243, 1,618 | 53cd0342 | All held | 152, **1,753**, **3,637** | **Failed** both limits on latency, and met the other three. [The report](../results/town-hall.json) |
| 3 | Tidewater | 90, 720 | 5e543b9f | All held | 37, **1,229**, 2,851 | **Failed** on the p99, on that of quiet channels (1,163 ms) and on silence (1.05 s), and met the other five. [The report](../results/many-machines.json) |

| Means under load | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Members' machines: cores, busy, withheld by the hosts | 512, 285, 37 | 1,384, 787, 161 | 656, 306, 58 |
| … the most that one machine lost | 48% | 54% | 58% |
| … memory at its highest | 1,040 GB | 2,180 GB | 1,080 GB |
| Relays' machines: cores, busy, withheld | 64, 25, 6 | 177, 95, 23 | 64, 26, 7 |
| … the most that one machine lost | 26% | 53% | 21% |
| Brokers' machines: cores, busy, withheld | | 54, about 9, about 6 | |
| Cores in the members' processes, and in the relays' | 262, 10.6 | 680, 24.3 | 281, 10.9 |
| The most by which clocks can have put a latency out | 29 ms | 69 ms | 38 ms |

In run 1, a machine that lost half its time was full for 88% of the run, and it had 1.6% of the readers. So for runs 2 and 3 we took more machines than the sums said, ran a busy loop on the members' for ten seconds,
and gave back the 11 and the 14 that lost most. In run 3 the relays got eight that had lost none. **That helped little:** the hosts' load moved, and others lost as much during the run.

**The power cut** was at 200 s. The relay's process was stopped, its machine cut off so that no connection was reset, and its unsynced writes dropped. It was started again at 261 s, and in run 3 at about 263.
Only that relay's folder was on a disk that can lose writes. It held all that it had acknowledged.

**In `town-hall`** the process's machine was destroyed at 166 s and the leading broker's at 168 s, about 13 s later than the file says, and within the spike's last five seconds. The report's count of machines leaves out the brokers and the lost process.
The median second's p99 was 1.8 s in the spike before that, and 1.6 s in those five seconds. Second 167 had 5.2 s, but two seconds with no fault had more. Each of the cluster's other seven processes held every message that it had acknowledged.

## Where the time went

| The median second's p50 and p99, in ms | bdc7afd7, without the app | Run 1 | Run 3 |
| --- | --- | --- | --- |
| 10 to 60 s, before the wave | 23, 66 | 27, 193 | 22, 137 |
| 60 to 200 s, in the wave | 25, 82 | 29, 950 | 26, 377 |
| During the cut | 32, 221 | 35, 2,359 | 38, 639 |
| After the relay's return | 30, 213 | 31, 1,835 | 94, 950 |
| The highest p50 in the wave's first five seconds | 66 | 1,114 | 1,442 |

**A few slow members' machines do not explain the miss.** In 27 seconds of run 3, more than half of all deliveries took over 250 ms, against 3 seconds at bdc7afd7. Those seconds alone make 3.4% of the run late. Most begin at a rotation.
We did not separate the causes, which may be these:

- **Members cost 2.6 times what they did,** 281 cores against 108, and a rotation has them all work at once. The lab puts 170 on eight cores, where real members would each have their own. That share of the delay is the lab's.
- **The wave's first seconds are new.** In both runs the median rose to over a second at 61 s and took five to ten seconds to recover. At bdc7afd7 it did not.
- **Every honest relay took its link for full** within the load's first two seconds, and paced its writes from then on. In run 3 they began at 340 to 730 Mbit/s, and the one that came back at 12. We did not measure what that cost.
- **Copying between relays had not ended** 50 s after the load stopped. Stewards were still copying chat, mostly to the two relays that discard it, and the median honest relay's machine was busier than under load: 4.9 cores against 3.
  Run 3's median stayed high from the relay's return on. The hosts also withheld more then.

In `town-hall`, the median second had 90 and 311 ms before the raid's bans, when the members' machines were half busy. So it missed 250 ms without any fault or spike. The run that passed had 51 and 127 ms there, with 851 members timed.
From the first ban to the end of the spike, the members' machines had 1,100 cores busy and 100 withheld, of 1,384. That run cannot tell what members with a device each would see.

One thing did improve. The slowest sender's median was 172 ms in run 3, where every earlier run had 2 to 10 s. A returner's first send is now timed apart, with a p99 of 12 s, so that is probably who it was. In `town-hall` one sender's was still 5.5 s.

## A steward stalled

All that run 1 broke was one admin's: 137 sends never saved, 5,799 deliveries, one adoption after 17.6 s, and `convergence`. Her record shows this.

| Seconds | |
| --- | --- |
| Until 280 | She admits and bans at an even pace, copies to the liars what they discard, and adopts each key at once |
| 261 | The relay returns. From 270 she publishes lists of copied chat, for the liars and later for it too |
| 298 and 322 | Her sends are held for three seconds, "catching up with the relays" |
| 325 | The first of her sends that stayed queued |
| 342 to the end, at 450 | Her sends are held as "offline: 0 of the 5 relays needed are in reach" |
| 340, 380, 400 and 420 | She still publishes, in bursts, and relays acknowledge it. She publishes nothing from 350 to 380, and adopts the last key at 383 |

Her machine had two idle cores, and lost little time. She downloaded 560 MB. Nothing wrong was shown, and no saved message was lost.

**The cause is not found.** Our guess is that comparing a busy chat keeps her client's one thread for many seconds at a time, so that her connections time out and the comparison begins again.
In run 3 we watched the staff's threads from 290 to about 350 s, to profile one that was full. None was, the busiest admin's used half a core, and nobody stalled. No change between the two builds was aimed at it, so **the fault should be taken as still there**.

## Wrong guesses, and what is left

- That the app costs at most 2.4 times as much. It was 2.6, and 77 MB for each of Tidewater's members where we had allowed 70. One member's heap reached 124 MB.
- That a spike would be `town-hall`'s dearest part. The raid's bans filled the machines half a minute before it.
- We did not play bdc7afd7 on the same machines, so the code's share of the slowdown is not measured. Nor did we look for the fewest machines on which either scenario passes.
- To tell the lab's share from the product's, time only members who have a machine to themselves, or report latency for each worker.
