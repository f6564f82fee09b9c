# The baseline

**The problem.** Speed work needs one fixed commit to be timed against. That is **00f354d**, an early commit whose lab plays
`scenarios/steady.toml` and checks every delivery: 40,000 members, 2,500 connected, 3,000 messages and 164,000 deliveries a
second, and 300 bans. It is no naive version, since it already takes whole events from one relay and ids from the others.

    cargo build --release -p moot -p moot-lab
    target/release/moot-lab run scenarios/steady.toml

The baseline and 2c09146 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores, in this order, with no
warm-up runs and no others. Every promise held in all six. Times are from send to read, in ms, for the members that
[share nothing](../crates/lab/README.md#what-a-member-is). "Withheld" is the CPU-seconds that the machine waited for its host.

| Commit | p50 | p99 | p99.9 | p99 of the worst 10 s | p99 of all members | Cores: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 00f354d | 24.1 | 184 | 520 | 279 | 184 | 12.9, 8.4 | 228 |
| 2c09146 | 15.2 | 30.0 | 356 | 30.7 | 24.6 | 7.1, 4.7 | 9 |
| 00f354d | 16.9 | 89 | 315 | 118 | 78 | 12.5, 8.1 | 75 |
| 2c09146 | 15.2 | 29.7 | 422 | 31.7 | 24.6 | 7.0, 4.6 | 3 |
| 00f354d | 17.2 | 96 | 340 | 127 | 89 | 12.6, 8.1 | 65 |
| 2c09146 | 15.2 | 30.0 | 381 | 30.5 | 24.8 | 7.2, 4.8 | 11 |

**The median p99 fell from 96 ms to 30 ms, on 43% less CPU**, and the ranges are far apart. The baseline lost more to its
host in every pair, but the earlier run below in which it lost only 6 s still had a p99 of 90 ms. The relays use 42% less.
The members use 43% less, but that counts savings in the lab as well as in the client. The lab also times fewer deliveries
of members that share nothing, 0.78 million against 1.10, which is why the p99 of all 9.2 million stands beside theirs.

**What got worse**, as the median of three runs, with the range:

| | 00f354d | 2c09146 | Target |
| --- | --- | --- | --- |
| From a ban to its silencing, p99 | 0.039 s (0.037 to 0.047) | 0.311 s in all three | 1 s |
| Adoption of a new key, p99 | 0.008 s (0.004 to 0.009) | 0.250 s (0.246 to 0.250) | 1 s |
| A first join | 1.58 s (1.57 to 1.59) | 1.71 s (1.71 to 1.73) | 5 s |
| … its download | 4.06 MB in all three | 4.75 MB (4.37 to 4.94) | 8 MB |
| p50 of all members | 10.8 ms (10.8 to 18.2) | 12.3 ms in all three | |
| p99.9 | 340 ms (315 to 520) | 381 ms (356 to 422) | |

The last two lie inside the baseline's range, but are worse than both of its quieter runs.

## Earlier runs

The first six alternated in the same way, and the last was alone on another such machine. Every promise held. The p99 of
da94bb1 lies inside the baseline's range, so it was no proven gain.

| Commit | p50 | p99 | p99.9 | Cores: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- |
| 00f354d | 26.2 | 236 | 631 | 13.0, 8.4 | 206 |
| da94bb1 | 16.9 | 100 | 566 | 13.0, 6.8 | 81 |
| 00f354d | 18.5 | 120 | 418 | 12.9, 8.3 | 70 |
| da94bb1 | 18.5 | 158 | 730 | 12.9, 6.8 | 152 |
| 00f354d | 16.7 | 90 | 386 | 12.6, 8.0 | 6 |
| da94bb1 | 14.8 | 79 | 390 | 12.9, 6.8 | 5 |
| e805e12 | 13.5 | 47 | 308 | 8.7, 5.8 | at most 6 |

## Wrong guesses

- We expected that the baseline could not carry this load, since beside builds it had left 40% of its messages unsaved. On an
  idle machine it carried all of it.
- We took an idle virtual machine for a quiet one. The baseline's p99 goes from 89 to 236 ms as its host withholds more. Compare
  CPU first, and latency only between runs that lost alike.
- `steady.toml` says little about Tidewater. At the same audience, liars and a long ban wave took the p99 of e805e12 from
  47 ms to 15 s.

## Against fd9e105

The baseline took turns with fd9e105 in the same way, on `steady` with new seeds. Every promise held in all six. Each pair of times is over all members, and then over those who share nothing.

| Commit | Seed | p50 | p99 | p99.9 | p99 of the worst 10 s | Cores: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 00f354d | 8201 | 16.9, 24.1 | 211, 219 | 455, 459 | 279, 274 | 14.1, 8.7 | 96 |
| fd9e105 | 8201 | 15.0, 15.5 | 27.7, 28.7 | 60, 54 | 30, 31 | 6.8, 4.0 | 1 |
| 00f354d | 8202 | 11.7, 17.9 | 105, 108 | 918, 885 | 147, 141 | 12.8, 8.5 | 47 |
| fd9e105 | 8202 | 14.9, 15.1 | 26.9, 27.7 | 96, 78 | 27, 28 | 6.1, 3.9 | 1 |
| 00f354d | 8203 | 9.6, 16.0 | 56, 73 | 721, 770 | 95, 104 | 13.3, 8.3 | 10 |
| fd9e105 | 8203 | 15.1, 15.5 | 27.4, 28.4 | 66, 59 | 28, 30 | 6.8, 4.0 | 1 |

The median p99 fell from 105 ms to 27 ms, and the host's count of CPU-seconds from 1,547 to 841. That includes savings in the lab, and the baseline again lost more to its host in every pair.
The median p50 over all members rose from 11.7 to 15.0 ms. On seed 8201 the p99 of joins was over 17 s on both commits, and otherwise under 2 s. We did not trace that.
