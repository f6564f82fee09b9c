# Our relay beside stock ones

Runs of `make bench-relay`, from before 0.1.0.

The benchmark holds each relay to 4 cores and sends 600-byte events from 100 publishers. These are two runs on a 32-core
Xeon (2.3 GHz) that was overloaded by other work, so they are lower bounds: the first at commit f72d188, and in brackets a
worse one at 48640dd, in which no relay got even 2 of its 4 cores. nostr-rs-relay does not sync before it says OK.

| Each second | Target | moot | nostr-rs-relay 0.8.12 | nostr-relay-builder 0.44 |
| --- | --- | --- | --- | --- |
| Events acknowledged, no readers | 20,000 | 42,673 (16,166) | 1,458 (735) | 3,281 (2,100) |
| Deliveries to 1,000 readers, each on 10 of 100 tags | 1,000,000 | 1,438,462 (1,466,670) | 31,542 (31,933) | 37,988 (32,969) |
| … each on 1 of 100 tags | 1,000,000, **missed** | 397,741 (146,573) | 4,076 (1,405) | 6,915 (1,784) |
| … all on one tag | | 3,397,320 (2,599,890) | 189,572 (186,784) | 233,181 (150,592) |

With one tag each, an event has ten readers, and checking signatures is the limit.

The `tidewater-feeds` workload is one relay's part in Tidewater Commons at peak: 13,000 connections and 3,000 events a second.
[The journal](../the-relays-side-of-feeds.md) has its measurements.

It has been run only on a badly overloaded machine, where at best it sent everything on 1.44 cores and 357 MB.
The worst of the ten attacks on memory peaked at 906 MB.

The stock relays have no feeds, so unless they offer NIP-77 every client takes everything from them, as in the `tidewater` workload.
Both carried a twentieth of Tidewater's clients
and chat (`--scale 0.05`), with a p99 of 44 and 59 ms. At a tenth they delivered everything, but with a p99 of 683 and
1,104 ms. When the machine was at its worst, neither kept up with a twentieth.

## Real clients on stock relays

    make build "$PWD/.tools/bin/nostr-rs-relay" && cargo build --release -p moot-lab
    scripts/stock target/release .tools/bin/nostr-rs-relay rrbmmmmm@0.1

That plays 40 s of Tidewater with honest relays, and a share of its connected members and of every rate. These are single runs
at 213d55f, with the old transport, on 32 EPYC cores, which ran all eight relays and the members. The host withheld over 300 CPU-seconds in the second
and the fourth.

| Relays | Share | Messages, and deliveries, a second | p50 | p99 | Promises broken |
| --- | --- | --- | --- | --- | --- |
| 8 nostr-relay-builder | 5% | 152, 1,655 | 42 ms | 258 ms | none |
| 8 nostr-rs-relay | 5% | 54, 1,364 | 14 s | infinite | adoption, convergence, sends complete |
| 2 nostr-rs-relay, 1 nostr-relay-builder, 5 ours | 10% | 301, 6,784 | 10 ms | 24 ms | none |
| 1 of each, 6 ours | 25% | 747, 39,725 | 23 ms | 113 ms | none |

In the second, 456 of 500 members had not caught up after the 19 s of warm-up, and the cause was not looked for. In the mixed
runs ours are a quorum by themselves, so those show that busy stock relays do no harm, and not that they kept up: each used 17 to
40 times the CPU of one of ours, storing the history included. They send whole events, so the worst reader downloaded 3.25 and
2.13 copies.
