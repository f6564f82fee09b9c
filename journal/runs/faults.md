# The fault scenarios and the simulator since 0.1.0

Release builds without link-time optimisation, on a 32-core AMD EPYC whose other cores and disk were busy with builds. The [overload scenarios](overload.md#since-010) have their own record.

## The 56 fault scenarios

Each was played once at 0b33b0e with its own seed, by `scripts/faults`, three to five scenarios at a time on twelve cores. 49 passed and **seven failed**.

| Scenario | Seed | Failure | Cause | Played again, to test that cause |
| --- | --- | --- | --- | --- |
| `staff-backdate` | 119 | `convergence` and `sends_complete`: no relay was ever in reach | 1 | Passed |
| `staff-bad-keys` | 123 | Not run: all 200 members were late at the start | 1 | Passed |
| `staff-bad-keys-at-scale` | 140 | The same, 198 | 1 | Passed |
| `staff-withhold-parent` | 122 | The same, 155 | 1 | Passed |
| `relays-censor` | 105 | A p99 of 3.2 s, limit 1 | 2 | Passed, at 57 ms |
| `relays-delay-and-replay` | 106 | A p99 of 2.9 s, limit 1 | 2 | Passed, at 47 ms |
| `return-after-200-epochs` | 103 | Catch-up in 3.6 s, limit 2. A join in 5.4 s, limit 5 | 3 | Passed, at 1.3 and 4.8 s |

Only the first broke a promise. The second plays were of 82dbfad with the fix below and [the refund](../bugs/raid-spends-the-budget.md). The last three had their files in memory. They do not undo the failures.

1. **The lab's relays started late.** Each host called `syncfs` after copying the history, which waits for all that any program has written. In `staff-backdate` the relays used no processor time during the load, and the kernel
   showed tasks waiting for the disk for 30% of that minute. No host was caught in the call. A host now syncs only its own folder.
2. **A build took the same cores.** We had given it the idle policy, which counts only within a session where the kernel groups sessions. Three scenarios that had started 8 and 15 s apart rose and fell in the same seconds of the clock.
3. **The machine stalled for four seconds.** `surge`, on the same cores and at rest, went from a p50 of 0.1 s to 0.9 s at the same time. Whether the cores or the disk did it is not known.

`return-after-200-epochs` has always joined in about 4.7 s, so we logged its joiners at a4bfe6a. One loses all its connections for 2.7 s in the middle of its join, and the others take 1.6 to 3.1 s.
That run passed. An earlier one with logs, on cores that builds had filled, missed both limits (5.2 and 10.2 s).

## The simulator

Each row is `moot-lab simulate --seeds A..B`. The last two are 75 seeds each of no flag, `--insider`, `--compound` and `--scarce`, in that order.

| Code | Seeds | Failed |
| --- | --- | --- |
| 0b33b0e, with relays that defer OKs | 410000..410100, no flag | none |
| That, with the refund | 410100..410400 | none |
| a4bfe6a | 410400..410700 | none |

On those busy cores a seed took 1.2 to 1.8 s of processor time.

### 5,000 more seeds

Seeds 420000..425000 at fd9e105, in the full release build: 1,250 each of no flag, `--insider`, `--compound` and `--scarce`. 4,997 passed and **three failed**.
All three fail in the same way at 0b33b0e, so no change since then brought them.

| Seed and flag | Failure | Cause | State |
| --- | --- | --- | --- |
| 424761, `--scarce` | Account 9 never adopted an epoch, was not shown 18 messages, and did not send one | It was no member. Its only way in was a grant by an admin whom the owner demoted across a partition. The checker excused only accounts with a removal | [The checker is corrected](../checking-the-promises.md#where-the-checker-was-wrong). That [the account stopped asking to join](../bugs/void-admission-drops-the-request.md) is open |
| 422595, `--compound` | Account 8 had fetched one of two channels after 20 s | [A distant stock relay with pages of five](../bugs/slow-stock-relays-miss-deadlines.md) | Open |
| 423747, `--compound` | Account 6 had fetched two of three | The same | Open |
