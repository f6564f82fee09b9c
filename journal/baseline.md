# The baseline

**The problem.** Speed work needs one fixed commit to be timed against. That is **00f354d**, an early commit whose lab plays
`scenarios/steady.toml` and checks every delivery: 40,000 members, 2,500 connected, 3,000 messages and 164,000 deliveries a
second, and 300 bans. It is no naive version, since it already takes whole events from one relay and ids from the others.

    cargo build --release -p moot -p moot-lab
    target/release/moot-lab run scenarios/steady.toml

The baseline and da94bb1 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores, in this order. The last
row is one later run on another such machine. Every promise held in all of them, and there were no other runs there.

| Commit | p50, ms | p99, ms | p99.9, ms | Cores: members, relays | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 00f354d | 26.2 | 236 | 631 | 13.0, 8.4 | 206 |
| da94bb1 | 16.9 | 100 | 566 | 13.0, 6.8 | 81 |
| 00f354d | 18.5 | 120 | 418 | 12.9, 8.3 | 70 |
| da94bb1 | 18.5 | 158 | 730 | 12.9, 6.8 | 152 |
| 00f354d | 16.7 | 90 | 386 | 12.6, 8.0 | 6 |
| da94bb1 | 14.8 | 79 | 390 | 12.9, 6.8 | 5 |
| e805e12 | 13.5 | 47 | 308 | 8.7, 5.8 | at most 6 |

**The baseline's median p99 is 120 ms.** That of da94bb1, 100 ms, lies inside the baseline's range, so it is no proven gain.
Its relays do use 18% less CPU. e805e12 uses about 30% less in all, and its p99 is half that of the baseline's quietest
run. But it is one run, and did not alternate with the baseline.

**What got worse.** The p99 from a ban to its silencing rose from 0.05 s to 0.32 s. The target is 1 s.

## Wrong guesses

- We expected that the baseline could not carry this load, because on a machine shared with builds a run had left 40% of its
  messages unsaved. On an idle one it carried all of it, so no lower rate was looked for.
- We took an idle virtual machine for a quiet one. Within each commit the p99 rises with the CPU that its host withheld, by
  more than the two commits differ. Compare CPU first, and latency only between runs that lost alike.
- `steady.toml` says little about Tidewater. At the same audience, liars and a long ban wave took the p99 of e805e12 from
  47 ms to 15 s ([performance](../docs/performance.md)).
