# Against the first transport

7190d7f has the first transport, which was fast but lost messages under junk. The goal was to be no slower than it, on less processor time. **These runs do not show that.**

It took turns with fd9e105 on a virtual machine with 32 AMD EPYC cores, with no warm-up runs. Each turn played `steady` and then `audience-5000`, as `scripts/bench` cuts it, on a new seed. Each commit used its own lab.

    cargo build --release --locked -p moot -p moot-lab
    target/release/moot-lab run scenarios/steady.toml --seed 8101

"Withheld" is the CPU-seconds that the machine waited for its host, over both scenarios of a turn. **More than 100 spoils a turn, so five of the six are spoilt.**
Times are from send to read, in ms: first over all members, and then over those who share nothing. Every run kept every promise.

## `steady`

| Commit | Seed | p50 | p99 | p99 of the worst 10 s | Cores: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 7190d7f | 8101 | 14.0, 16.6 | 37, 41 | 83, 102 | 7.7, 5.2 | 408 |
| fd9e105 | 8101 | 16.4, 17.2 | 52, 55 | 99, 112 | 7.7, 4.6 | 587 |
| 7190d7f | 8102 | 12.7, 15.2 | 24, 30 | 26, 31 | 6.0, 4.2 | 256 |
| fd9e105 | 8102 | 15.7, 16.3 | 39, 40 | 59, 87 | 7.2, 4.6 | 648 |
| 7190d7f | 8103 | 13.1, 15.9 | 26, 31 | 27, 32 | 6.9, 4.7 | 293 |
| fd9e105 | 8103 | 15.0, 15.5 | 28, 29 | 29, 32 | 6.5, 4.0 | 76 |

## `audience-5000`

| Commit | Seed | p50 | p99 | p99 of the worst 10 s | Cores: members, relays, liars | Withheld | Limits missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7190d7f | 8101 | 14.9, 17.2 | 164, 215 | 356, 492 | 11.0, 5.7, 0.9 | 408 | |
| fd9e105 | 8101 | 18.7, 20.0 | 303, 340 | 541, 688 | 13.1, 5.9, 1.0 | 587 | Both p99s |
| 7190d7f | 8102 | 16.4, 18.9 | 1,032, 1,114 | 2,032, 1,982 | 11.3, 5.6, 1.0 | 256 | Both p99s |
| fd9e105 | 8102 | 22.5, 24.1 | 565, 672 | 958, 1,262 | 13.5, 5.9, 1.1 | 648 | Both p99s, and silence at 1.02 s |
| 7190d7f | 8103 | 15.5, 17.9 | 102, 129 | 170, 199 | 12.6, 6.3, 1.1 | 293 | |
| fd9e105 | 8103 | 16.6, 17.7 | 130, 128 | 328, 299 | 12.4, 5.6, 1.0 | 76 | |

"Both p99s" are those of all channels and of the quiet ones.

## What they show

- By the host's count a turn took 3,078 to 3,474 CPU-seconds at 7190d7f, and 3,490 to 3,727 at fd9e105. The medians differ by 11%. That includes building the history, warming up and judging.
- A shortage no longer breaks promises. 0cd9c06 missed deliveries when a host withheld about as much.
- In the one sound turn, the [demotion's spike](../the-spike-at-a-demotion.md) lasted two seconds, at 425 and 294 ms. On seed 3, earlier builds had spikes for six to eight.
- But that turn's p99 of 130 ms is worse than the 55 to 79 ms that fa4b3c2 had on seed 3 and a quieter host. The wave's two rotations each had two seconds at 440 to 560 ms, where fa4b3c2 peaked at 230 to 440. These runs cannot say whether the host, the seed or the code is why.
