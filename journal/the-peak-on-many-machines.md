# The peak on many machines

**The problem.** On one machine of 32 cores, Tidewater keeps 25 of them busy, mostly in pretending to be 14,000 people, who must share work to fit. That leaves two questions which only more machines can answer.

1. **Does Tidewater hold when no member shares anything, and an honest relay loses power at peak?** Every promise must hold, with a p99 of 100 ms, and of 1 s in the worst ten seconds.
   Such members [last took](real-faults-on-many-machines.md#for-a-larger-run) 130 to 154 cores and 500 GB, and only a real power cut drops what was not synced.
2. **Does `town-hall` pass, with each honest relay a cluster?** It connects all 40,000 members, over 317,000 sockets, and spikes to two million deliveries a second.

The first run left a third: **why do over 1% of deliveries wait up to 16 s after a real power cut?** A killed process resets its connections, and a machine without power does not.

Two runs of `town-hall` left a fourth: **do appends take 60 to 160 ms because relays share brokers, on a slow disk?**

Tidewater at fd9e105c left a fifth: **did the relay or the client make it slower?**

The client then changed once more, so the first question is put to bdc7afd7 too. That run is the one to report, whatever it shows.

## The runs

There are [later runs](the-app-on-many-machines.md). These are all that were started then, each once, on the scenario's own seed. The scripts were first rehearsed on one machine with 160 members.
The machines were VMs, new for each run, and in runs 5, 8 and 9 some had older processors. Their hosts withheld up to half of some machines' processor time.
Traffic went through a user-space tunnel, one thread on each, with an MTU of 60,000. So two runs differ by more than their code.

| | Scenario | Machines × cores | Code | Promises | p50, p99, worst ten seconds, in ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Tidewater | Relays 8 × 6, workers 40 × 8 | 0b33b0e7 | All held | 21, 115, 10,093 | Met the scenario's limits, and **missed both goals** |
| 2 | `town-hall` | Liars 12 × 4, honest 30 × 3, brokers 6 × 6, workers 48 × 3 | The same, with clusters in the lab | **`adoption` broken** | 103, 242, 770 | **Failed** |
| 3 | Tidewater cut to 2,000 connected, 2,000 messages a second and 170 s, with three power cuts | Relays 8 × 4, workers 10 × 8 | A little later, with traces | All held | 24, 438, 1,884 | **Failed** two limits on busy workers, and did not show the fault |
| 4 | `town-hall` | As in 2, but brokers 6 × 4, workers 64 × 4 | a4bfe6a9, appending in batches | All held | 122, 344, 446 | **Failed** on the p99 |
| 5 | `town-hall` | Liars 12 × 5, honest 40 × 3, brokers 18 × 3, workers 64 × 4 | The same | All held | 65, 186, 1,573 | **Failed**: we started the workers too soon |
| 6 | Tidewater | As in 1 | fd9e105c | All held | 23, 299, 1,229 | **Failed** on the p99, and missed both goals |
| 7 | `town-hall` | As in 5 | fd9e105c | All held | 58, 162, 471 | Passed. Its report is `results/town-hall.json` at 5e543b9f |
| 8 | Tidewater | As in 1 | fd9e105c, with the relay of 0b33b0e7 | All held | 28, 844, 1,704 | **Failed** two limits |
| 9 | Tidewater | As in 1 | bdc7afd7 | All held | 27, 541, 1,425 | **Failed** two limits, and missed both goals. Its report is `results/many-machines.json` at 5e543b9f |

In Tidewater nobody shared anything, and relay 3 was without power from 200 to 260 s. In `town-hall` the times are those of the 851 members who share nothing.
Over all members, its p99 was 1,999, 418, 303 and 193 ms.

## Sixteen seconds after a power cut

In run 1, over 1% of what was sent from 201 to 216 s was read at about 216 s. Until the rotation at 212 s, the two discarding liars' packets rose from 12,000 to as many as 41,000 a second. The honest relays' rose by a quarter.

**A wrong guess:** the pool's 15 s of patience with a silent connection. Run 3 had three cuts, and no such wait.

Our reading is this. A relay counts toward a sender's quorum only once it has shown the current rotation on that connection. The two liars drop the same 30% of events, and a copy of the signer's envelope has the same id.
So if they drop a rotation, they count for nobody who reconnects before the next. The third liar often fails to count too, as run 3's traces showed. Those members have five relays, and the cut leaves them four.
Each is held, and after up to 30 s publishes a copy of its own, which the liars send to all 10,000.

| Option | Verdict |
| --- | --- |
| Let a held member copy at once | It would make that flood steeper |
| Count a relay that has acknowledged the rotation | One that stores nothing would count |
| **Stewards give such a relay their own envelope, in turn, before anyone needs it** | Chosen. Members already accept any staff's |

A test in `hostile/sending.rs` has that situation, and fails without the change. Runs 6, 8 and 9 had no such wait. But run 1 had no traces, and a later run may simply not have dropped that rotation. **So the cause is inferred, and the gain is shown only by the test.**
Three liars that refuse every copy still stop sends when an honest relay is down.

## What a cluster's append costs

| Run | Appends | Brokers | Mean time of an append before the spike, and in it | Cores in all relay processes |
| --- | --- | --- | --- | --- |
| 2 | Each handed to the library as it came | Four relays to a set, on a loop device | 57 to 67 ms, 70 to 102 | 32.4 |
| 4 | One batch at a time | The same | 53 to 101 ms, 85 to 165 | 17.8 |
| 5 | The same | A set for each honest relay, on the VM's own disk | 17 to 20 ms, 18 to 24 | 25.0 |
| 7 | The same | The same | 23 to 42 ms, 36 to 49 | 19.0 |

In run 2 a thread of librdkafka used more of a relay's machine than its shards did. With five records unanswered and more due, an idempotent producer polls without sleeping.
The relay now gathers the next batch itself. That saved 45% of its processor time.

**A wrong guess:** that it would also shorten appends, since a broker serves one request of a connection at a time. Run 4 was slower, on smaller brokers from which more time was withheld. So no gain in latency is shown, and a loss is not ruled out.
What helped was brokers of a relay's own, on a disk where a sync takes fewer writes. We changed both at once, and added two processes to each honest relay.

## The other failures

- **Run 2** broke `adoption` in 126 of 118,101 cases, by up to 13 s, at the rotation in the spike. Measured from outside, the median machine was 97% busy. Those who share nothing all adopted within 0.9 s.
  With 256 cores for workers in place of 144 it did not recur.
- **In run 5** the workers started with the relays, whose empty processes served while the first was still appending the history. Members started on half a log, and 6,753 were late.
  The same can befall an operator who converts a relay, so the guide now gives the order.

## Why the later Tidewaters were slower

We do not know. These are for the four honest relays that stayed up, from 60 to 195 s.

| Run | p99, ms | Worst second near a rotation | Packets out a second, median | Tunnel's thread | Retransmissions a second |
| --- | --- | --- | --- | --- | --- |
| 1 | 115 | 246 ms | 23,000 | 47% | 93 |
| 6 | 299 | 786 ms | 45,000 | 60% | 262 |
| 8 | 844 | 1,638 ms | 27,000 | 59% | 151 |
| 9 | 541 | 1,442 ms | 38,000 | 64% | 402 |

After run 1 the relay capped its TCP segments at 4 KB. That nearly doubles its packets on this network, and would do nothing at an MTU of 1,500. We took it for the cause.
**Run 8 did not bear that out:** without the cap the packets fell, and it was the slowest of all. But its hosts withheld up to 3.8 of an honest relay's 6 cores.

So the machines may explain it all. But all three runs with the newer client were slower, most of all at rotations, and **a slower client is not ruled out**, the stewards' copies included.
To tell, play 0b33b0e7 and bdc7afd7 in turns on the same machines.

One thing did improve. In run 1 the p99 rose to 623 ms after the demotion, and stayed there. In runs 6 and 9 it did not.

## What is left

- A power cut, and the relay's return, each cost about four seconds with a p99 of 0.6 s.
- After the return, 240,000 to 460,000 more events were published, which we take for stewards' refills. In run 1 the liars' intake rose most, and that had not ended 140 s later.
- In every run, one sender's median was 2 to 10 s. We did not find who.
- Members who share nothing wrote about 4.5 KB to disk for each delivery.
- Several relays took their links for full, one at a third of what it later carried, and paced their writes. We did not measure what that cost.
- No process or broker was lost during `town-hall`, and we did not look for the fewest machines on which it passes.
