# Getting the peak back

**The question for a machine of 32 idle cores.** With members who run the app, where do the memory and the cores go, and how much of each is the lab's?
It follows [the runs that failed](the-peak-with-the-app.md#the-last-runs).

The first runs were on one virtual machine at a time, with 32 EPYC cores and 64 GB, and on seed 7101. Each was played once. Compare runs only within one generation of processor.
LTO is link-time optimisation across crates, which releases have. No change was timed alone, so the gains below are shares of a profile.

## The runs

| Build | Load | Machine | Outcome |
| --- | --- | --- | --- |
| 8d443864, no LTO, no huge pages | `audience-5000` | Zen 4 | Every core busy, and 21 GB at 41 s. Stopped |
| The same with huge pages, and a sampler in the allocator | The same | Zen 4 | Every core busy, and 30 GB at 40 s. Stopped |
| The same **without the app** | The same | Zen 4 | Every core busy, and 24 GB at 40 s. Stopped |
| With the allocator's and the small changes, no LTO | The same | Zen 5 | Every promise kept. p50 20 ms, p99 238 ms, 24.3 cores. 22 GB at 40 s, and 32 at the end |
| The same | `audience-10000` | Zen 5 | Every core busy from 19 s. Stopped |
| With idle members too, and fewer unread marks proven, no LTO | Tidewater | Zen 5 | 19 to 21 cores when calm, 27 in the raid, and all of them in the wave. 47 GB at 100 s. Stopped |
| The same without huge pages | The same | Zen 5 | The host withheld 11 to 17 cores. Stopped at 47 s |
| With huge pages, LTO, the changes for members who fall behind, and less kept by the lab | Tidewater | Zen 5 | The host withheld 1 to 7 cores in the first minute. Every core busy from the start of the wave, and 58 GB at 176 s. Stopped |
| The same | `audience-5000` | Zen 5 | Every promise kept. p50 18 ms, p99 172 ms, 22.8 cores, 32 GB. The median second's p99 is 33 ms, and the worst are at rotations and while members return |
| The same | `audience-10000` | Zen 5 | Every promise kept, and **three limits missed**: p99 1,475 ms, quiet channels 1,442 ms, silence 1.05 s. p50 57 ms, 28.5 cores, 46 GB. Up to 5 s while members return |

**So `audience-5000` held in these single runs, though [not when repeated](#side-by-side). `audience-10000` was too slow, and broke promises when repeated. The whole of Tidewater cannot be played.** a0c9632e played the first at 74 ms on 16.6 cores, on another machine and without the app.

## Side by side

a0c9632e and 60d1ce95 took turns on one benchmark machine of 32 cores (EPYC, 128 GB), in the order shown. Both were release builds with LTO, played by `scripts/bench target/release NAME`.
Only 60d1ce95's members run the app, so this compares two labs as well as two products. A run counts as spoiled if its cores waited for the host for over 100 s in all.
Silence, adoption, returns and joins are p99s. Memory is the largest client's.

### `audience-5000`

| Build | p50, ms | p99, ms | Quiet channels' p99, ms | Silence, s | Adoption, s | Returns, s | Joins, s | Memory, MB | Cores | Waited for the host, s | Limits missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a0c9632e | 17 | 143 | 150 | 0.95 | 0.25 | 2.9 | 4.2 | 34 | 18.8 | 23 | None |
| 60d1ce95 | 123 | 2,916 | 2,884 | 1.44 | 0.76 | 10.8 | 16.8 | 86 | 26.2 | 19 | p99, quiet channels, silence |
| a0c9632e | 17 | 98 | 97 | 0.95 | 0.35 | 2.7 | 3.8 | 41 | 17.8 | 3 | None |
| 60d1ce95 | 29 | 1,507 | 1,442 | 1.18 | 0.58 | 10.4 | 9.9 | 87 | 25.2 | 5 | The same three |
| a0c9632e | 16 | 78 | 83 | 0.95 | 0.18 | 2.6 | 4.0 | 35 | 16.8 | 2 | None |
| 60d1ce95 | 33 | 1,688 | 1,458 | 1.18 | 0.24 | 7.3 | 11.9 | 80 | 25.3 | 4 | The same three |

Every run kept every promise, and none was spoiled. **60d1ce95 misses three limits on this machine: its median p99 is 1,688 ms, against a0c9632e's 98.**
The 172 ms above came from an earlier build on another machine. These runs do not tell which of the two made the difference.

### `audience-10000`

This was a fresh machine of the same kind. A p99 is infinite if over 1% of what it times never happened.

| Build | p50, ms | p99, ms | Silence, s | Adoption, s | Returns, s | Joins, s | Memory, MB | Cores | Waited for the host, s | Limits missed | Promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a0c9632e | 1,294 | 30,933 | 23.1 | 6.9 | 46.3 | 61.6 | 35 | 27.7 | 302, **spoiled** | 5 | `delivery` 21,994, `adoption` 13,269, `convergence` 1,090 |
| 60d1ce95 | 4,325 | Infinite | 75.5 | 51.9 | 67.1 | Infinite | 78 | 28.4 | 332, **spoiled** | 7 | `delivery` 15,918,670, `adoption` 17,028, `convergence` 15,592, `sends_complete` 9,844, `bans_batch` 8 |
| a0c9632e | 207 | 23,331 | 28.3 | 15.2 | 50.1 | 49.6 | 38 | 25.8 | 322, **spoiled** | 5 | `delivery` 16,235, `adoption` 15,058, `convergence` 6,429 |
| 60d1ce95 | 1,901 | Infinite | 37.7 | 5.4 | 56.1 | Infinite | 79 | 30.1 | 52 | 5 | `delivery` 4,505,291, `adoption` 48,392, `convergence` 14,137, `sends_complete` 1,510 |
| a0c9632e | 19 | 385 | 0.95 | 0.56 | 5.2 | 2.6 | 32 | 22.6 | 147, **spoiled** | 2 | None |
| 60d1ce95 | 1,458 | Infinite | 37.7 | 7.1 | 59.1 | Infinite | 74 | 30.4 | 20 | 6 | `delivery` 1,864,582, `adoption` 74,386, `convergence` 13,606, `sends_complete` 1,429, `bans_batch` 6 |

**60d1ce95 overloads this machine and breaks promises, in its two unspoiled runs too.** In its first two runs, the insider who spams never got to attack.
All three of a0c9632e's runs were spoiled, so they give no figure to compare with.

## Idle members were no longer idle

a0c9632e's lab told its passive members that they were [idle](idle-members.md). The app never says so while a page is open, so the lab stopped saying it when it began to run the app.
A trace showed each of those 9,000 members taking 11 to 13 frames a second in a ban wave, where it had taken two. So part of a0c9632e's figure rested on something that no real member did.

The client now goes idle by itself, while the log is busy and its channels are quiet. There were two objections to that:

- Thousands would open their feeds again together. So each waits up to 8 s, by its key, both ways.
- A member who wakes may lack a ban that a relay is still holding. So the messages that wake her wait for a sync, as an idle member's do.

The price is one more round trip for the first messages in a quiet channel during a wave.

## Memory

A sampler in the allocator found 11 GB in use where the workers held 26. What was in use grew by 95 MB a second, and what they held by 250 to 300.
mimalloc keeps up to 4 MB for each size of block on each thread, and with huge pages all of that is resident. The lab has 1,300 threads: three for each unshared member, and Tokio's for blocking work.
Those threads now take blocks over 1 KB from the system's allocator. That is the lab's saving, since a real member has a process of her own.

Turning huge pages off saves memory too, but on these virtual machines both such runs lost many cores to the host. We did not find out why.

## Small changes

In cores, from the profile of `audience-5000` on 8d443864:

| Cost | Cores | Change |
| --- | --- | --- |
| Looking for admissions that owe a rotation | 0.42 | Put off until the client has caught up |
| A snapshot and a commit for every control event | 0.33, and part of the writers' 0.7 | Other people's joins and removals share a commit, so the app shows them up to a second later |
| The app's summary and names | 0.68 | The sorted staff are kept, and a wave's removals are walked once. Much is left |
| Estimating the log's extent | 0.25 | It stops when the answer is clear |
| Former stores, wipes, a key's reference, waiting mentions | 0.32 | Done once, or only after the events that matter |

The lab also sampled 24 of each step's staff as unshared members. It now takes 6, as of other staff, which leaves 198 in `audience-5000` where there were 216.

## Wrong guesses

- **That the app was the cause.** It costs 2.3 cores and 6 GB, and the machine was as full without it.
- **That a leak was.** Two thirds of the growth was the allocator's.

## What is left

The profile is flat. In Tidewater's wave without LTO, in cores: readers who share 8.2, relays' shards 4.4, idle members 3.8, the 331 unshared members 3.7, newcomers and returners 2.4, stewards 1.8, the liars' fronts 1.6, and the stores' threads 2.3.

- The app lists who is still reading at every push of its state: 0.35 cores, or a tenth of an unshared member.
- Filters take 0.4 cores. That is 5% of a reader who shares, and under 2% of an unshared member. Watched members were not measured.
- Each idle member holds 370 KB for unread marks, which is 3.3 GB. The lab keeps a second copy of every record, for its thief.
- A gap keeps its own copy of a filter's authors for each relay: 0.9 GB.
- A delivery still writes 4.5 KB, and a rotation costs an idle member what it did. Neither was worked on, and `tidewater-relay-killed` was not played.
