# The last runs of the fault scenarios, the black box and the simulator

All were of a release build of 435b7ab, after the last fix, on one machine with 32 AMD EPYC cores. Other tests ran beside them. No run was repeated, except where that is said.
The [check under load](under-load.md), the [overload scenarios](overload.md) and [the peak](speed.md#the-present-transport) have records of their own.

| What | Command | Result |
| --- | --- | --- |
| The 56 fault scenarios, four at a time on 24 cores | `make faults` | All 56 passed |
| `strict-relays` four more times, with the shorter warm-up that 32 cores give it | `make faults ONLY=strict-relays` | All four passed |
| 30 new seeds of the black box | `make blackbox SEEDS=9300..9330` | All 30 passed |
| 5,040 new seeds of the simulator | Below | 5,037 passed, and **three failed** |

`return-after-200-epochs` has little room: it caught up in 1.67 s against a limit of 2, and joined in 4.68 s against 5. Members who share a thread, whom the limit does not judge, took 2.003 s.

## The simulator

Each row is `moot-lab simulate FLAGS --seeds A..B`.

| Flags | Seeds | Failed |
| --- | --- | --- |
| `--scarce --compound --insider` | 72000000..72000840 | 72000550 |
| `--compound --insider` | 72001000..72001840 | 72001597 |
| `--scarce` | 72002000..72002840 | |
| `--compound` | 72003000..72003840 | 72003315 |
| `--insider` | 72004000..72004840 | |
| none | 72005000..72005840 | |

All three are late, and none lost a message or used a stale key. [The journal](../bugs/slow-stock-relays-miss-deadlines.md) has their traces.
Before the last fixes, 900 other new seeds had all passed at 120caf3: the first 150 from each of 71000000, 71001000 and so on, with the same flags.

## Earlier failures that were not shown to be fixed

- Black-box seeds 6027 and 8023 once broke `rollback`, and in seed 8026 a returning member took 20 s to adopt a rotation. Each has since passed once.
- Simulator seeds 41001053 and 52001016 (`--scarce --compound --insider`) once missed deadlines. They pass now, but a change to the client changes what a seed plays.
- Simulator seed 314 broke `no_stale_key` once in code that was never committed, and cannot be traced: it passes at fec1a78, the first commit that can play it.
- The likely cause of simulator seed 150 is [`shown-to-one`](../bugs/shown-to-one.md).
