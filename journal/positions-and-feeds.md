# Positions and feeds: replacing the transport

## The problem, and how we knew

An independent review played a 20-second burst of chat on eight honest relays (`scenarios/overload/surge.toml`). Two minutes after
the burst the community was still down. We played it again at 7190d7f on an 8-core VM: 35,576 deliveries never happened, and a
rotation took 55.9 s to adopt, against a promise of 10.

The cause was in the design. NIP-01 gives a reader no position, so it cannot tell a relay that is behind from one that is hiding
something. When messages were late, the client asked the other relays for them, asked again on a timer, and repeated its searches
from a date. Each of those added load to lines that were already full. [The earlier mend](recovering-from-overload.md) guessed from the
relays' behaviour whether they were overloaded, which liars could imitate.

## The design

- **A relay numbers what it stores**, and a reader resumes from its number. It never has to ask twice for the same span.
- **A feed that falls behind skips to the present and says what it skipped.** The reader fills that gap later, at a lower priority. So new
  messages are prompt as soon as a burst ends, and the relay keeps no queue of events for a slow reader.
- **Each relay has at most one unanswered request at each priority.** A slow relay is therefore asked for less, with no test for overload.
- **Control events and keys have higher priorities than chat**, on the relay's line and in the client's requests.

[docs/reference/feeds.md](../docs/reference/feeds.md) specifies the relay's side. `crates/pool` is the client's side. It does no I/O, and relays without the
extension sit behind the same interface (`crates/pool/src/stock`).

## Old and new on the same runs

"Old" is 7190d7f. "New" is the pool within its first day, between 98c498d and 9e0dac0. Each figure is from one run on an 8-core VM, unless several are
given. `moot-lab run scenarios/overload/NAME.toml` plays them.

| Run | Figure | Old | New |
| --- | --- | --- | --- |
| `surge` | p99 from send to read | never recovered | 104, 104 and 365 ms |
| | Deliveries with infinite latency | 35,576 | 0 |
| | Slowest adoption of a rotation | 55.9 s | 0.04 s |
| `gatecrash` | p99 | 13.1 s | 256 ms |
| | Lockout | 94.7 s | 41 s |
| | An idle member's traffic | 61 KB/s | 6 KB/s, and 3 after later work |
| `rift` | p99 | 60 ms | 68 ms |
| `steady`, with 2% online and 600 messages a second | An idle member's traffic | 7.2 KB/s | 4.3 KB/s |

### What got worse

**The new transport broke promises in two runs where the old one mostly kept them.** [A later entry](when-everyone-is-slow.md) has the causes. `stampede` has since been fixed, and Tidewater has not.

The first is the quarter-length cut of Tidewater (`audience-10000` in `scripts/bench`). We played 7190d7f and 1a01c4d alternately, three times each, on 32 AMD EPYC cores.
Neither met the limit of 250 ms there. Some fixes to the pool came after 1a01c4d, and this comparison has not been repeated since.

| Run | Old | New |
| --- | --- | --- |
| 1 | Infinite p99, and six promises broken. The host was at its busiest | Stopped after 420 s, with no report |
| 2 | p99 of 2.6 s, and every promise kept | Stopped after 420 s, with no report |
| 3 | p99 of 1.3 s, and every promise kept | Infinite p99, and six promises broken. The p99 was already 3.5 s in the first second |

The second is `stampede`, in which a crowd returns at once. These runs are of 3803715, each on an 8-core VM of its own. Both versions missed the limits on catching up.

| Seed | Old p99 | New p99 | Old catch-up | New catch-up | Promises that the new one broke (the old broke none) |
| --- | --- | --- | --- | --- | --- |
| 912 | 0.48 s | 6.9 s | 7.8 s | 19.8 s | `adoption`, `delivery` |
| 913 | 0.75 s | 7.1 s | 10.0 s | 19.9 s | `delivery` |
| 914 | 0.84 s | 12.1 s | 9.4 s | 24.7 s | `adoption`, `delivery` |
| 915 | 0.66 s | 9.8 s | 9.4 s | 23.8 s | `adoption`, `delivery` |
| 916 | 0.81 s | 3.2 s | 8.4 s | 15.1 s | `adoption`, `delivery` |
| 917 | 0.61 s | 0.88 s | 7.8 s | 12.3 s | None |

An earlier build of the pool had a p99 of 270 ms on the scenario's own seed, against the old 950, and we took that one run for a gain.
We also ran the large scenario last, when we should have run it as soon as the client compiled.

Calm traffic is slower too.

| Run | Figure | Old | New |
| --- | --- | --- | --- |
| `steady`, as above | p99 | 31 ms | 69 ms |
| | Cores used by the whole run | 3.9 | 4.9 |
| | Download amplification | 1.23 | 1.63 |
| `ban-wave` | p99 | 25 ms | 67 ms |
| `relays-censor` | p99 | 23 ms | 58 ms |

So calm chat is slower by about 40 ms. The primary may gather envelopes for 20 ms, which explains part of it. One profile of a calm run, on a
busy machine, was flat: a third of the time was in the kernel, and no function of ours took more than 1%.

Two behaviours went with the old code. A member who had seven relays used to return to the eighth at leisure, over 24 s, and now a relay that
comes back gets its whole crowd within 4 s. And a client no longer notices a standing queue and asks for less chat; the relay skips instead.

### What was still missed

Later entries deal with [`surge`](when-everyone-is-slow.md#skipping-later), [`rift`](changing-sides.md) and [write keys](write-keys.md).

- `surge` recovers, but does not pass. Between 39 and 222 deliveries are counted against `delivery`. Those that we looked into were for readers who left
  during the burst with a gap still to fill. Its download amplification is 1.66 to 1.75, against a limit of 1.5.
- `rift` passed on its own seed, but broke `delivery` on both new seeds (910 and 911), for 6 and 2 deliveries. The old transport broke promises on other seeds too.
- The relay checks write keys, but the client does not use them yet. Anyone who knows an address can still make its readers download junk.
- Positions are kept only while the client runs. After a restart it resumes from a date for each relay.

### What passes

At 3803715, all 47 scenarios in `scenarios/faults` passed, once each on 8-core VMs. So did `gatecrash` on seeds 908 and 909, `trickle` on seed 913,
and 600 new seeds of the simulator in each of its three modes. The black box passed 33 of 36 new seeds. Seeds 6027 and 8023 broke `rollback`, and in seed 8026 a returning member took 20 s to adopt a rotation.

## Choices along the way

| Question | Tried or considered | Chosen, and why |
| --- | --- | --- |
| How does a reader learn that a relay was restored from an old disk? | Comparing sets of ids after every reconnection | The relay lists its incarnations and where each began, as a Kafka broker does with epochs. The reader finds where its position stopped being valid, with no extra round trip |
| May a feed read from the disk? | Yes, to replay an absence | No. A feed serves only what is in memory, and the rest is a gap. One mechanism then covers a first open, a reconnection and an overload |
| How many envelopes in one fetch? | Always 4, so that a relay which stalls holds up few | 4, doubling to 64 while the relay answers promptly. With a fixed 4, a stranger's 6,000 junk events at a public address held a returner up for 26.5 s at a round trip of 100 ms. The old client took 0.6 s |
| When is an id that a relay did not serve asked for elsewhere? | After the usual wait | At once. The answer is already known |
| How often do control events reach a member? | As they come | In batches, by role: every 20 ms for staff, 100 ms for readers and 500 ms for idle members. It brought the calm p99 from 79 to 69 ms |

## Wrong guesses

An independent review attacked the first version with real binaries. It broke promises that the old code had kept, and that none of our tests noticed.

- **We took "the newest 16 control events" to mean the last 16 that a relay stored.** A refill copies the newest first, so on a refilled relay the last
  stored are the oldest. A member who had been away saw nothing new, sent under the key from before a ban, and the banned member read it. No relay
  had to lie. One liar could get the same effect on all the honest relays, by replaying 18 old envelopes after the ban. These streams are now listed by date.
- **We took everything that came on a feed for live.** A feed that resumes from a position replays the whole absence. Those messages were judged by the
  reader's clock, so slow mode hid all but the first. An envelope is now live only once the feed has reached the present.
- **We let queries go before the gaps of streams at the same priority.** A banned account started a long search by naming an invented parent, which starved
  the syncs that sending waits for. A member's send was still queued after 40 s.
- **Junk dated zero made a page of history loop**, and download 19.6 MB for 0.3 MB of junk.

We also mutated the pool in 22 ways to see whether its tests could fail. They caught 15. We added a test for each of the other seven, but did not mutate it again.
[Another entry](hostile-tests-on-the-pool.md) has what the older hostile tests found.
