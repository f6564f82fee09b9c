# Dealing cohorts ahead

**The problem.** A lone ban should lock the account out in 2 s, and in a calm community it took 0.44 s. But in Tidewater it now and then took 4 to 6 s over home lines, and
4.5 s on 101 machines. We suspected that its rotation was paying for every join and leave since the last one, and had not checked.

`scenarios/bench/lone-ban.toml` does: 40,000 members, stewards with 20 Mbit/s up and a round trip of 50 ms, and one ban after a minute. With Tidewater's churn the lockout
was 1.7 s, and with five times that, 3.7 s. Leaves wait up to ten minutes for a rotation, and joins for ever, so in a real community the slow case is the usual one. A change costs
about 20 wraps, which go to eight relays.

## The options

| | |
| --- | --- |
| Rotate whenever enough has built up | Not built. A raid would bring an epoch every 7 s before the first ban, and Tidewater allows twelve in all |
| Leave the changes out of the ban's rotation | Not possible. Leavers are in its past, so it must shut them out, and theirs are the costly paths |
| Send to five relays first | Not built. It saves three eighths at best, and the members of the other three would all fetch at once |
| **Make the cohorts beforehand, with no rotation** | Chosen. [Reuse](key-distribution.md#decisions-along-the-way) never asked whether a cohort had been in an epoch, so the format and its rules stay as they are |

For every 100 who have come or gone, the first steward plans a rotation, publishes the pieces below the top one, and throws the top away. The next rotation keeps those cohorts
like any others, or replaces them if someone in them has gone since.

## What it gains and costs

Before (ae4c03e) and after (3ed73ff), alternately, three times each, on the Xeon. Every run kept every promise.

| `make bench ONLY='lone-ban-*'` | Lockout before, s | After | Slowest adoption before, s | After | An idle member before, KB/s | After |
| --- | --- | --- | --- | --- | --- | --- |
| 240 came or went | 1.65, 1.76, 1.65 | **0.61, 0.61, 0.61** | 0.29, 0.29, 0.28 | 0.29, 0.28, 0.30 | 1.25 to 1.27 | 1.24 to 1.26 |
| 1,200 | 3.66, 3.69, 3.67 | **0.94, 1.12, 0.96** | 0.39, 0.72, 0.83 | 0.27, 0.29, 0.29 | 1.37 to 1.38 | **1.52 to 1.56** |
| 600 came, and half of those online connected after the deals | 3.61, 3.61, 3.61 | **1.25, 1.26, 1.13** | 0.29, 0.28, 0.28 | **0.40, 0.34, 0.34** | 1.36 to 1.39 | 1.33 to 1.36 |

- **Latecomers fetch.** Whoever was not connected for a deal needs up to three round trips when the rotation comes, where they needed none. We tried that once each way at Tidewater's peak, with
  7,500 of the 10,000 connecting after the deals. The p99 of the ban's second was 123 ms before and 111 ms after, the slowest adoption 0.47 and 0.70 s, and the lockout 1.44 and 0.36 s.
  (Their return, at 340 a second, filled the machine under both, and gave whole runs a p99 of 0.7 and 0.9 s.)
- **The steward sends more in all**, since small deals share fewer upper cohorts: by our count about twice as much, with ten minutes between rotations. It sends 10 KB at a time, so that its own chat does not queue.
- **Members keep 96 KB** of pieces that they used to drop after 30 s.
- **A community that only grows now rotates**, ten minutes after a deal. Otherwise there would be no end to what latecomers lack and a restarted steward deals again.

## When every cohort must go

While here we measured what we never had at full size: a ban of the moderator who made every cohort (`make bench ONLY='maker-banned*'`). That ends a term, so everyone's chat waits for the
rebuild. Most of the wait on a LAN was one core making wraps. Routes are independent, so they are now dealt on all cores.

| | Before | After |
| --- | --- | --- |
| Making 45,353 wraps on 32 EPYC cores, alternately (`cargo bench -p folkmoot-protocol --bench keys`) | 2.29, 2.41, 2.65 s | 0.18, 0.17, 0.19 s |
| The longest that chat waits on a LAN, as the worst second's p99, alternately | 2.6, 2.5, 2.6 s | 0.66, 0.72, 0.69 s |
| … with the steward on a home line, once each | 20 s | **18 s** |

A laptop has fewer cores, and gains less. **On a home line it is the upload**, 34 MB, and that is not mended. Over 1% of the pairs of its first three seconds were infinite without breaking a promise, presumably readers who had turned to another channel
meanwhile. A second steward could keep a spare forest ready, but would have to send those 34 MB after every restart, unless it were stored. That is not built.

## What went wrong

An independent review could not get a removed account into a later epoch. It found four faults, each of which now has a test in `crates/lab/tests/hostile/precomputed_cohorts.rs`.

- **A moderator could make the steward deal for ever**, 1.1 MB a minute to each relay, by padding the forest with empty cohorts up to the most that a steward will load. That had also
  made every later ban a full rebuild, since before this change. A forest that large is now dropped, and a deal that lowers no arrears is not published.
- **One false complaint of rubbish switched it off** for the epoch, so a member who expected a ban could slow their own lockout. The condition was needless.
- **A relay that was away for a deal never got it**, because stewards notice only missing control events. The pieces are now offered until the rotation is due.
- **Each restart dealt everything again.** Hence the rotation after ten minutes. A steward that restarts more often than that still repeats itself.

The next found that a ban could build on a deal which the relays had refused, and so wait a minute in vain. Such a deal is now dropped at once. Its scenario also showed
[what refills did to a home line](refilling-a-relay.md).

**Our first three tests could hardly fail.** They asked whether a few members got the key, and those members' paths were seldom the ones that we had broken on purpose. They now load
the whole forest from a relay, and five deliberate faults each fail one of them.
