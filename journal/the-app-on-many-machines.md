# Every member runs the app, on many machines

**The problem.** On 32 cores only a few hundred members can run the whole app, and the others share work. [The last runs on many machines](the-peak-on-many-machines.md) were made before any member ran it,
and before the fold, the feeds and the stores were redesigned. Two questions do not fit on one machine.

1. **Does Tidewater hold when no member shares anything, and an honest relay loses power at the peak?** Every promise must hold, with a p99 of 250 ms. It was 541 ms at bdc7afd7.
2. **Does `town-hall` hold when none of its 40,000 shares anything, while an honest relay's cluster loses a process and its leading broker in the spike?** Every promise and all five of its limits must hold.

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

The rehearsal was `scenarios/machines/ten.toml` as separate processes on one busy machine, with two clustered relays. A process and the leading broker were killed. Every promise held, and nothing else in the lab needed mending.
