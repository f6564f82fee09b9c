# Fault scenarios on the first transport

These runs are of a transport that has since been [replaced](../positions-and-feeds.md). Later ones are in [under-load.md](under-load.md) and [final-runs.md](final-runs.md).

Models that wrote none of the product played all of `scenarios/faults`, once each, with real relay processes on one 32-core machine. The commands run one after another:

    cargo build --release -p moot -p moot-lab
    AT_ONCE=9 scripts/faults target/release reports
    target/release/moot-lab simulate --seeds 0..3000
    target/release/moot-lab simulate --insider --seeds 0..1000

The client changed after each round but the last, so it was done fifteen times. The checker and the scenarios stayed the same, but two were added at f4f8736.
**The last round, at 84d4d8f, kept every promise and met every limit.**

| Commit | Scenarios passed | Seeds passed | With an insider | Holes found by writing new attacks |
| --- | --- | --- | --- | --- |
| abf1e1b | **43** of 44 | **9,999** of 10,000 | 3,000 of 3,000 | Two |
| ac1fe33 | 44 of 44 | 10,000 of 10,000 | 3,000 of 3,000 | Three |
| aa09da7 | 44 of 44 | Not repeated | Not repeated | None tried but the earlier ones and their variants |
| 937afe1 | 44 of 44, and `tidewater-relay-killed` | 3,000 of 3,000 | 1,000 of 1,000 | None tried. Three were found by reading |
| 46f4341 | 44 of 44 | 3,000 of 3,000 | 1,000 of 1,000 | None tried. Four corners were left, by reading |
| 4c3263c | 44 of 44 | 3,000 of 3,000 | 1,000 of 1,000 | None tried. One was found by reading |
| e953136 | 44 of 44 | 3,000 of 3,000 | 1,000 of 1,000 | None tried. One was found by reading, and is the 17 s [in the promises](../../docs/security/promises.md#where-a-promise-cannot-hold) |
| f4f8736 | **45** of 46 | 3,000 of 3,000 | 1,000 of 1,000 | One: [a refill held up a ban](../refilling-a-relay.md), and a lockout of 6.9 s missed 5 |
| f84e026, a9e7e49, ef9a7c2 | 46 of 46, each time | The same | The same | Each found ways in which a refill could end early, and the last reproduced two |
| 682a684 | **38** of 46 | The same | The same | None tried. See below |
| fb82d1c | **45** of 46 | The same | The same | None tried. A join of 5.4 s missed 5 |
| 9adb5d8 | 46 of 46 | The same | The same | One: without a quorum, a gap in the log kept a page of history open for ever |
| **84d4d8f** | 46 of 46 | The same | The same | Three ways to hold a page up, now in the threat model. No wrong answer |

**At abf1e1b:**

- `history-across-epochs` broke `retrievable` 2,783 times. A steward replaced a newcomer's request for keys with its next one,
  instead of adding them up.
- Seed 4253 broke `delivery` 13 times, for a member who was [let back in on both sides](../bugs-found-by-simulation.md#let-back-in-on-both-sides) of a fork.
- Three lying relays [held a rotation back](../recovering-from-overload.md#wrong-guesses) for 15.3 s by feigning an overload, and for 28.7 s by dripping junk.

**At ac1fe33,** with those mended:

- Three liars held a rotation back for 37.6 s, by stalling and refusing a fetch in turn.
- One liar held back the messages of a page of history for as long as it had junk to drip, 38.5 s in the test. Now it is 5.1 s.
- The mend for seed 4253 let a rogue moderator have an honest steward readmit someone who was kicked, which outlasted the rogue's removal.

**At aa09da7, with those mended too, all 44 passed with no violation of any promise.** They met their 54 limits, and reported nothing as
not run. None of the five attacks works any more. In 1,134 runs of their variants a rotation took at most 1.6 s against three liars, and
6.7 s with a fourth relay hung or slow.

**Before 937afe1** [two silent losses of messages](../when-a-relay-comes-back.md#two-ways-in-which-messages-were-lost) were found and mended. Every round until
then had passed with both.

**After 46f4341** its four corners were reproduced and mended (`tests/hostile/batches.rs` and `backlog.rs`). Two slow rotations had broken `lockout`, a quick one after a slow one `bans_batch`,
and twice a relay that had come back was not tried soon enough. At 4c3263c a demotion could still bring about a needless rotation.

**At 682a684** the seeds were started by mistake together with the first nine scenarios, and took every core. In eight of those, 37 to 200 of the 200 members were late for the start, which the
lab reports as not run. Three limits were missed, and `history-across-epochs` broke `retrievable` 14,798 times.

**At fb82d1c** no promise was broken, but the slowest join of `return-after-200-epochs` took 5.4 s. Following up these two rounds showed that the client blamed the relays for
[trouble at its own end](../trouble-at-our-own-end.md). It was slow to reconnect, and could end a page of history with holes, in some cases while calling it complete.

**At 84d4d8f, the last change to how the client behaves,** all 59 limits were met, nothing was reported as not run, and no promise was broken. That join took 3.8 s. The cases, summed over the reports:

| Promise | Cases | Promise | Cases | Promise | Cases |
| --- | --- | --- | --- | --- | --- |
| `same_state` | 10,590 | `adoption` | 12,539 | `as_written` | 9,447,390 |
| `authority` | 10,915 | `no_stale_key` | 314,953 | `silence` | 19,789 |
| `no_rollback` | 23,640 | `convergence` | 19,324 | `lockout` | 486 |
| `saved_at_three` | 313,253 | `sends_complete` | 312,802 | `bans_batch` | 39 |
| `retrievable` | 2,371,516 | `delivery` | 7,497,613 | `event_size` | 407,206 |
| `secrecy` | 382,038 | `exactly_once` | 9,447,390 | `relay_privacy` | 4,100,250 |

Neither the scenarios nor the seeds caught any of those five attacks, the two losses or the pages that were wrongly called complete, so there may well be more like them. And these scenarios are small:
[Tidewater](speed.md#every-whole-run) has broken the deadlines on machines that could not keep up with it.
