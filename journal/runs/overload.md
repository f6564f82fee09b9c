# Runs of the overload scenarios

Every run since 120caf3, failures included. `make overload ONLY=NAME` plays a file with its own seed, and `moot-lab run --seed N scenarios/overload/NAME.toml` with another.
All were release builds on eight cores of a 32-core AMD EPYC, unless a row says otherwise. **The machine was shared**: builds and other tests ran on the other cores throughout, so times are worse and less steady than on an idle one.

A number after a promise counts its violations. Limits are judged on the unshared members, and promises on all.

## While tracing

"Cut" means that the load ended early, at 85 s for `surge` and 60 s for `stampede`. "With the fixes" is 120caf3 with the changes for [`rotations-starve-old-gaps`](../bugs/rotations-starve-old-gaps.md) and [`crowd-adopts-late`](../bugs/crowd-adopts-late.md).

| File | Code | Seed | Promises broken | Limits missed |
| --- | --- | --- | --- | --- |
| `gatecrash` | 120caf3 | 5 | none | send_to_read_p99_ms: 778.24, limit 500 |
| `rift` | 120caf3 | 3 | none | none |
| `surge` | 120caf3 | 9 | **`delivery` 36** | downloads 2.19 against 1.5 |
| `surge` | 120caf3 | 9 | **`delivery` 100** | downloads 2.19 |
| `surge` | 120caf3 | 9 | **`delivery` 139** | downloads 2.19 |
| `surge` | about 178b0d5, which is earlier | 9 | **`delivery` 281** | downloads 2.19 |
| `surge`, cut | with the fixes | 9 | **`delivery` 466** | not comparable |
| `surge`, cut | [an attempt that was not kept](../bugs/burst-makes-chat-late.md) | 9 | none | not comparable |
| `surge`, cut | the same, with less of the lines for ids | 9 | none | not comparable |
| `stampede` | 120caf3 | 11 | **`adoption` 131**, worst 26 s | catch-up 12 s at home and 18 s on phones, against 3 and 5; latency |
| `stampede` | 120caf3 | 11 | **`adoption` 81**, worst 25 s | catch-up 19 and 19 s; adoption 5.2 s against 3; latency |
| `stampede` | 120caf3 | 11 | **`adoption` 100** | catch-up 9 and 11 s |
| `stampede` | about 178b0d5 | 11 | **`adoption` 45**, worst 21 s | catch-up 14 and 18 s; adoption 4.7 s; latency |
| `stampede` | with the fixes | 11 | **`adoption` 93**, worst 21 s | catch-up 11 and 11 s |
| `stampede`, cut | 8d005a7 | 11 | none, worst adoption 2.8 s | catch-up 4.2 and 5.1 s |
| `stampede`, cut, profiled | 8d005a7 | 11 | none, worst adoption 1.5 s | none on catch-up |
| `stampede`, cut, profiled | 120caf3 | 11 | **`adoption` 148**, worst 33 s | catch-up 14 and 15 s |
| `stampede`, cut, profiled, with the passive members' threads given a higher priority | 120caf3 | 11 | none, worst adoption 7.9 s | catch-up up to 20 s; adoption 7.9 s |
| `stampede`, cut | with the fixes | 11 | **`adoption` 95**, worst 17 s | catch-up 10 and 13 s |
| `stampede`, cut, profiled | with the fixes | 11 | none, worst adoption 6.0 s | catch-up 4.9 and 6.7 s |
| `stampede`, cut to 40 s and a crowd of 60 | with the fixes, as a debug build that logs, on busy cores | 11 | none | catch-up 6.9 and 9.0 s |
| `banned-admin` | the same debug build | 37 | none | 2.2 MB for a return against 0.5, and 2.7 MB for a new device against 1.05 |

Latency is not listed for the cut runs, whose windows differ. One more run of `stampede`, with seed 3401, was stopped before its load began.
In that run of `banned-admin`, about 1.5 MB of what a late arrival took was packs of the log, and 0.2 MB the banned admin's void events. Why the packs are so large was not traced.

## With the fixes, on new seeds

| File | Seed | Promises broken | Limits missed |
| --- | --- | --- | --- |
| `siege` | 3411 | none | none |
| `flood-log` | 3412 | none | none |
| `surge-x2` | 3413 | **`delivery` 27** | `recovery_s` 14, limit 10; `send_to_read_p99_ms` 5963.776, limit 500 |
| `flood-control` | 3414 | none | none |

The misses in `surge-x2` were all the banned account's, which leaves in the middle of the burst. Others were shown messages up to 63 s late.

## At 435b7ab, on new seeds

One at a time, while the project's tests and other checks filled the other 24 cores. No seed was played twice. The `tidewater-*` files need 32 cores, and are not here.

| File | Seed | Promises broken | Limits missed |
| --- | --- | --- | --- |
| `surge` | 3421 | **`delivery` 186** | `download_amplification_max` 2.821, limit 1.5 |
| `stampede` | 3422 | none | `catch_up_p99_s.home` 7.963, limit 3; `catch_up_p99_s.phone` 10.841, limit 5 |
| `gatecrash` | 3423 | none | `send_to_read_p99_ms` 794.624, limit 500 |
| `rift` | 3424 | **`adoption` 2**, worst adoption 15.93 s | none |
| `reconnects` | 3425 | none | none |
| `banned-admin` | 3426 | none | `catch_up_p99_bytes` 1793695, limit 500000; `cold_start_p99_bytes` 2365296, limit 1050000 |
| `surge-x5` | 3427 | **`delivery` 385** | `recovery_s` infinite, limit 20; `send_to_read_p99_ms` 205520.896, limit 500 |
| `flood-log` | 3428 | none | none |
| `siege` | 3429 | none | none |
| `trickle` | 3430 | none | none |
| `flood-control` | 3431 | none | none |
| `surge-x2-untold` | 3432 | **`delivery` 69** | `send_to_read_p99_ms` 25427.968, limit 500 |
| `surge-x2` | 3433 | none | `send_to_read_p99_ms` 6553.6, limit 500 |

Each file was played once, and `surge-x5-untold` not at all, for lack of time. A report names its first 50 misses. In `surge` those were one reader's, who left 5 s after the burst.
In `surge-x5` and `surge-x2-untold` they were those of the account that leaves when it is banned, in the middle of the burst. `surge-x5` took four minutes to drain, and had not recovered when the run ended.

These were then played three at a time, each on eight cores of a quieter machine. The last three rows replay the seed that had failed, to compare commits, and do not undo that failure.

| File | Code | Seed | Promises broken | Limits missed |
| --- | --- | --- | --- | --- |
| `rift` | 435b7ab | 3501 | **`adoption` 360**, worst 34 s | none |
| `rift` | 435b7ab | 3506 | none | none |
| `gatecrash` | 435b7ab | 3502 | none | `send_to_read_p99_ms` 778.24, limit 500 |
| `stampede` | 435b7ab | 3503 | none | catch-up 3.8 and 6.5 s, limits 3 and 5 |
| `stampede` | 435b7ab | 3505 | none | catch-up on phones 5.8 s, limit 5 |
| `surge` | 435b7ab | 3504 | none | `download_amplification_max` 3.131, limit 1.5 |
| `rift` | 435b7ab | 3501 | none | none |
| `rift` | 120caf3 | 3501 | none | none |
| `rift` | 8d005a7 | 3501 | none | none |

## Since 0.1.0

Release builds without link-time optimisation, on twelve cores, while builds filled the other twenty. For lack of time, **up to five scenarios shared those twelve**. Only `shortage` 41013 and 41014, `stampede` 41011 and `stalls-among-liars` had them alone.
From 82dbfad on, their files were in memory. "The refund" is [this fix](../bugs/raid-spends-the-budget.md), which a4bfe6a has. The p99 is of the file's own windows, and some files set no limit on it.

| File | Seed | Code | Promises broken | Limits missed | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `banned-admin` | 41020 | a4bfe6a | none | `catch_up_p99_bytes` 1711197, limit 500000; `cold_start_p99_bytes` 3696944, limit 1050000 | 410 |
| `flood-control` | 41005 | 82dbfad with the refund | none | none | 2654 |
| `flood-log` | 41018 | a4bfe6a | none | none | 2392 |
| `gatecrash` | 41001 | 0b33b0e | none | `send_to_read_p99_ms` 721, limit 500 | 721 |
| `gatecrash` | 41001 | 0b33b0e with the refund | none | none | 406 |
| `gatecrash` | 41015 | a4bfe6a | none | none | 260 |
| `gatecrash` | 41022 | a4bfe6a | none | `worst_window_p99_ms` 1229, limit 1000 | 324 |
| `new-device-on-a-thin-line` | 41010 | 82dbfad with the refund | none | none | 5308 |
| `pardon-at-once` | 41023 | a4bfe6a | **`adoption` 1** | none | 42467 |
| `pardon-at-once` | 41023 | a4bfe6a, logging | none | none | 13238 |
| `rift` | 41016 | a4bfe6a | none | none | 67 |
| `rift` | 41002 | 0b33b0e | none | none | 77 |
| `rift` | 41033 | a4bfe6a | none | none | 90 |
| `shortage` | 41013 | 82dbfad with the refund | none | none | 26 |
| `shortage` | 41014 | 82dbfad with the refund | none | none | 27 |
| `shortage` | 41021 | a4bfe6a | none | `send_to_read_p99_ms` 2064, limit 250 | 2064 |
| `stalls-among-liars` | 41012 | 82dbfad with the refund | none | none | 25 |
| `stampede` | 41011 | 82dbfad with the refund | none | none | 242 |
| `stampede` | 41019 | a4bfe6a | none | `catch_up_p99_s.phone` 6.09, limit 5 | 291 |
| `stampede` | 41024 | a4bfe6a | none | none | 340 |
| `surge` | 41003 | 0b33b0e, logging | **`delivery` 171** | none | 340 |
| `surge` | 41017 | a4bfe6a | **`delivery` 329** | `download_amplification_max` 3.06, limit 2 | 106 |
| `surge` | 41017 | 0b33b0e | none | `download_amplification_max` 1.68, limit 2; `lockout_max_s` 5.99, limit 5; `send_to_read_p99_ms` 4260, limit 500; not run: 388 of 600 members were not caught up at the start: allow a longer warm-up | 4260 |
| `trickle` | 41004 | 82dbfad with the refund | none | none | 102 |

- `shortage` 41021 had recovered, and was slow only in its last five seconds, when `rift` started beside it and the raid of `gatecrash` began.
- The worst seconds of `gatecrash` 41022 came while `pardon-at-once` was readmitting its thousand on the same cores. `stampede` 41019 had two others start during its crowd. Neither miss was traced further.
- `surge` 41017 at 0b33b0e was meant to show whether the refund adds downloads. It ran on the cores of the builds, and shows nothing. Earlier code had 1.5 to 3.1.
- In `pardon-at-once`, one of 2,233 adoptions took 16.9 s, and the cause is not known. It needs six cores, and shared twelve with `gatecrash` and `rift`, but those were not slow at the time. Played again with logs and more room,
  the slowest took 2.4 s, and readmissions 28 s and not 73. That does not undo the failure. In that log the same member paused a stream for junk 29 times, which is where to look first.

Not played: `demotion-at-peak`, `reconnects`, `shortage-without-room`, `siege`, `stalls-without-end` and the four `surge-x*`, for lack of time, and the two `tidewater-*`, which need 32 cores.

## Tracing the missed deadlines

Release builds without link-time optimisation, with their files in memory. Each had eight cores unless its row says otherwise, while builds filled the other 24. The slowest adoption is of all members.
"Movers" is `rift` with 200 active members, 80 of whom change sides, 150 messages a second, and a change of channel every 10 s. A commit with "about" is the same change before a rebase.

| File | Seed | Code | Promises broken | Limits missed | Slowest adoption, s | Conditions |
| --- | --- | --- | --- | --- | --- | --- |
| `rift` | 53001 | 68ba752d | **`adoption` 12, `delivery` 2,586** | latency; 187 late at the start | | Three at once, beside builds |
| `rift` | 53002 | 68ba752d | **`adoption` 39, `delivery` 1,614** | latency; 288 late at the start | 31 | The same |
| `rift` | 53003 | 68ba752d | **`delivery` 1,362** | latency | 3.7 | The same |
| `rift` | 53004 | 68ba752d | **`adoption` 182, `delivery` 1,862** | latency | | Three at once |
| `rift` | 53005 | 68ba752d | **`adoption` 60, `sends_complete` 31, `delivery` 3,440** | latency | | The same |
| `rift` | 53006 | 68ba752d | **`delivery` 2,740** | latency, convergence | | The same |
| `rift` | 53007 | 68ba752d | none | none | 4.3 | |
| `stampede` | 53011 | 68ba752d | none | catch-up 4.6 and 6.6 s, limits 3 and 5 | 1.5 | |
| `gatecrash` | 53021 | 68ba752d | none | none | 3.9 | |
| `surge` | 53031 | 68ba752d | **`delivery` 138** | none | 0.1 | |
| `pardon-at-once` | 53041 | 68ba752d | **`adoption` 1** | none | 12.6 | |
| `pardon-at-once` | 53042, 53043 | 68ba752d | none | none | 6.7, 4.1 | The second was profiled |
| `pardon-at-once` | 53041, 53044, 53045 | 276cec85 | none | none | 0.1, 0.1, 0.5 | 32 cores of an idle machine |
| `shortage-without-room` | 53051 | 276cec85 | **`delivery` 49** | never recovered; p99 2.3 s | 5.3 | Twelve cores of that machine |
| `shortage-without-room` | 53052 | 276cec85 | **`delivery` 53, `silence` 11** | recovery 17 s, limit 15 | 2.8 | The same |
| `rift` | 53007 | about 14ac719d | none | none | 1.8 | |
| Movers | 1 | about 14ac719d | **`sends_complete` 19, `delivery` 3,688** | latency | 4.5 | Beside three seeds of the check under load |
| Movers | 2 | about 14ac719d | **`delivery` 250** | p99 754 ms | 7.9 | Profiled |
| Movers | 1 | about 73959ee8 | **`sends_complete` 11, `delivery` 11,190** | latency | 1.7 | A build shared its cores |
| Movers | 1 | about 73959ee8 | **`delivery` 463** | p99 844 ms | 8.6 | |
| `rift` | 53008 | 73959ee8 | none | p99 573 ms, limit 500 | 7.3 | |
| `surge` | 53032 | 73959ee8 | **`delivery` 227** | downloads 2.9, limit 1.5 | 0.04 | |
| `pardon-at-once` | 53046 | 73959ee8 | **`adoption` 2** | none | 22 | Four cores, on purpose |
| `stampede` | 53012 | 73959ee8 | **`adoption` 185, `delivery` 6** | adoption, catch-up, latency | 99 | Four cores, on purpose |
| `stampede` | 53013 | 73959ee8 | none | none | 0.6 | |
| `rift` | 53009 | 73959ee8 | none | none | 4.9 | |
| `gatecrash` | 53022 | 73959ee8 | none | none | 3.5 | |

- The heal of `rift` keeps over seven cores busy for up to 12 s, and that of Movers for 25 s. So `rift` does not fit four cores, as its file said. The misses of the first six runs were not traced one by one.
- The last miss of `surge` 53032 was of a reader who left at 63 s, so nothing was lost.
- In the last run of Movers, about ten misses lasted to the end. In the runs before it, the two authors of such misses whom we looked up [had left](../bugs/refill-marks-a-leavers-post.md). The rest were of readers who left a channel by 112 s.
- In `rift` 53008, chat was up to 15 s late from 64 to 73 s, around a rotation during the partition. That was not traced.

## From seed 53101, on an idle machine

At f4c2df4f, four at once, with eight cores each. Figures are for seeds 53101, 53102 and 53103, which waited 87, 3 and 22 s for the host.

| Scenario | Promises broken | Limits missed | Slowest adoption, s |
| --- | --- | --- | --- |
| `rift` | none | none | 3.8, 2.9, 0.4 |
| `gatecrash` | none | none | 3.0, 2.9, 5.6 |
| `stampede` | none | On 53101, catching up: 3.3 s of 3 at home, and 5.7 of 5 on a phone | 1.0, 0.4, 0.5 |
| `surge` | `delivery`: 16, 167 and 4 of 2.7 million | On the last two, download amplification: 2.9 of 1.5 | 0.1 in each |

In `surge` every saved message was retrievable, and every timed delivery came. The last misses were due at 53, 67 and 59 s. Whether those readers had left by then was not checked.

## Tracing `silence`

On eight cores that compilers shared, so all were far shorter of time than their files intend. "Half" is `shortage-without-room` with 6,500 members and 700 messages a second. All but the last have seed 53052.
Each missed its limits on latency and broke `delivery`. [The bug](../bugs/chat-overtakes-a-ban.md) has the trace.

| File | Code | `silence` broken | Also broken |
| --- | --- | --- | --- |
| `shortage-without-room` | 7b095218 | 157 | `adoption`, `sends_complete` |
| Half | 7b095218 | 139 | Those and `convergence` |
| Half | With the first fix | 186 | The same |
| Half | With the trial too | 3 | The same |
| Half | With both fixes | 37 | `adoption` |
| `rift-busy`, which is modelled on Movers | d2258e43 | 0 | `sends_complete`, and 15.6 s to converge against 15 |

## Degrading gently

Release builds without link-time optimisation, with counters added. Single runs on each file's own seed, three at once on a 32-core AMD EPYC: `surge` on eight cores, and the others on twelve.
"Before" is about 8d443864. "A first draft" is of [the pool's change](../degrading-gently.md), without the lab's, and before 54862f4a let members go idle beside a busy log.

| File | Code | Promises broken | Notes |
| --- | --- | --- | --- |
| `surge` | Before | **`delivery` 56** | The worst second's p99 was 27 s. Downloads 6.3, limit 1.5, not traced |
| `surge` | A first draft | **`delivery` 125** | The first 50 were one reader's, who never pulled. The median lag was 5 s, and the p99 28. Downloads 6.1 |
| `rift-busy` | Before | **`delivery` 3,312, `bans_batch` 1** | p99 909 ms. Two removals came 11.8 s apart, which was not traced and is not excused |
| `shortage-without-room` | Before | **`adoption` 4,346, `convergence` 3,963, `sends_complete` 19,503, `delivery` 2.2 million** | Never recovered |
| `shortage-without-room` | A first draft | **`adoption` 4,427, `delivery` 3.7 million**, and others | Never recovered |
| The same, with idle members' threads at normal priority | A first draft | **`adoption` 3,289, `delivery` 3.5 million**, and others | |
| The same, with readers' too | A first draft | **`adoption` 4,421, `delivery` 4.6 million**, and others | |
| `shortage` | A first draft | **`adoption` 5,727, `convergence` 2,417, `delivery` 707,000** | It used to pass, and is not excused. There is no run of "before" to compare |
| `shortage`, alone on twelve cores of an idle machine | b6c2b1b3 | None | It missed two limits: the p99 was 1,589 ms, and it had not recovered by the end |

These were played with both changes and link-time optimisation, only to see that they run. Their eight cores were shared with builds, at a load of 150 to 440, so the times say little. `surge` was stopped a minute in, and has no result.

| File | Promises broken | Limits missed |
| --- | --- | --- |
| `gatecrash` | none | p99 1,343 ms, limit 500; the worst second's 2,720, limit 1,000 |
| `rift` | none | none |
| `stampede` | **`adoption` 178, `delivery` 70, `sends_complete` 1** | Adoption 5.8 s, limit 3; catch-up 30 and 33 s; latency |
