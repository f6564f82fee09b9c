# What a relay costs

The goals were 70 µs for a message on each relay, from 135, and 1.7 µs for a delivery, from 3.2. **Neither is met.** This is where the time goes, and what each change took off.
[The second pass](#the-second-pass) has the present figures.

## Method

`make bench-relay ARGS='--relays moot --workloads tidewater-feeds --seconds 35'` plays one relay's part: 13,000 connections, 3,000 messages and 800,000 deliveries a second,
in 65,000 writes. The relay had four EPYC cores, and was built without LTO. `perf` sampled it for 20 s. The machine's other cores were full, and they share its cache,
so everything is slower than on an idle one: a signature check takes 45 to 50 µs. Each of this workload's messages has a new author, and so takes two checks. Real chat takes one.

| Build | Cores, each run | p99, ms | MB/s to disk | Store, µs a message | Shards outside the kernel, without signatures | Shards in the kernel |
| --- | --- | --- | --- | --- | --- | --- |
| 6f20c4cf | 2.54, 2.32 | 116, 77 | 14.3 | 75 | 0.82 cores | 0.98 cores |
| With [the log](envelopes-in-a-log.md) | 2.34 | 57 | 7.1 | 57 | 0.90 | 1.04 |
| And the three changes below | 1.99 | 46 | 7.2 | 52 | 0.63 | 0.95 |

The last three columns are from one run each. Two runs of one build differ by a tenth, so the middle row's shards are noise.
Four more runs of 25 s took turns. The last build took 1.76 and 1.85 cores, with a p99 of 48 and 69 ms, and the first 2.23 and 2.04, with 142 and 41 ms.

`demotion-at-peak` was played once with each of those two relays, and the same clients. The eight relays took 2.23 cores before and 1.54 after. Their disk readers took 1.3 and 0.1
in the 20 s of the rotation, whose worst second had a p99 of 1,769 and 754 ms. Both runs miss the limit of 50 ms, at 737 and 406: from second 42 on, half of the seconds have a p99 of
300 ms or more, beginning at the same seconds with either relay. That was not traced.

## The roofline

| Work | Now | Floor | What is in between |
| --- | --- | --- | --- |
| A message's signature | 45 to 50 µs | The same, in libsecp256k1 | Only batches are cheaper |
| Storing it | 52 µs | About 15: two entries, 2.3 KB through the page cache, and a sixtieth of a sync | The skip list of ids, a seek for each list that is written out, and first touches of memory, which are dear in a virtual machine |
| A write to a socket | 15 µs in the kernel, with the receiver's side of loopback | The same | Only fewer writes help. Their number is set by the readers' intervals |
| A delivery, with its share of writes, lists and parsing | 2.0 µs, from 2.25 | 1.2, the kernel's part | Cache misses on the connection, its feeds and its buffer at each write |

## What each change gained

| Change | Gain |
| --- | --- |
| Envelopes in a log | Compaction from 25 µs a message to 2.5. Half the bytes to disk. The writer itself is no faster. A message is 2.25 entries and 1,157 bytes, where it was 10 entries |
| Lists by address and write key | A list under one key among 2,000 other messages counts at most 102 visits, where it went through them all |
| Pages by date through the list of everything | Under 8,000 visits to page through 1,000 envelopes at 200 addresses, against about 100,000 |
| Those three in a cut of Tidewater, 3,000 connected | The disk readers from 133 to 65 µs for each message taken. Both runs were overloaded |
| Feeds note their matches, entries repeat what is most asked, and places are kept beside postings | Shards outside the kernel from 0.82 to 0.63 cores, and the store from 57 to 52 µs. These were not timed apart. A feed that keeps up makes no search |
| Short posting lists in memory | Not timed by itself |
| Points of recent signers | Within the noise here, where authors are new. The square root was 8% of a check in the cut |
| [Sets of authors by name](naming-sets-of-authors.md) | A reconnection sends 5.7 KB, and moves 51 KB in all |

## Not built

- **Publishing in binary.** Parsing, rewriting and hashing JSON came to about 8 µs of a message, not the 20 that we had assumed, and the id needs the JSON's text anyway.
  Every liar, recorder and proxy of the tests reads publications as text.
- **Signatures in batches.** A shard reads one or two messages in a turn. A batch of 16 would have each wait 20 ms.
- **Trusting a connection's later signatures.** Anyone can replay a member's envelope, and could then put junk under that member's write proof.
- **Letting an `OK` wait for the next write of a feed.** It would save three writes of eight for each message, perhaps 0.4 cores over all relays and members.
  But a bot that awaits each message would fall from 50 a second to 10.

## Wrong guesses

- We expected the log to bring the store to 16 µs. Compaction went, but the writer spends on posting lists and their seeks what it saved on entries.
- We expected packed postings to end the disk readers' cost. Most of it was not reading but starting: a joiner's search is at 350 addresses with one envelope each.
  `MOOT_LOG=folkmoot_relay::feeds::page=trace` showed that, and led to keeping short lists in memory.

## The second pass

**The problem.** With 10,000 connected the eight relays took 7.1 cores, and the aim was half. **That is missed: they take 5.8.** A message costs 90 µs against its goal of 70.

`make bench-relay ARGS='--relays moot --workloads messages --cores 2 --seconds 12'` has 1,000 senders send 3,000 messages a second to a relay that nobody reads. Each gets an `OK` in a write of its own.
In turns, 6f06e1b5 took 129, 139 and 144 µs a message, and the new relay 90, 87 and 92. The machine's other cores were full. A run of 55 s under `perf` took 105, since the store's cost grows as its tables do.

These are cores of all eight relays in the wave of `audience-10000`, by a profile of the whole machine. Each column is one run, and in both the machine was overloaded, which makes writes fewer.
The second also has readers who take ids once a second, and lacks [the backlog](#a-crowd-no-longer-holds-up-chat).

| | 6f06e1b5 | After | What changed |
| --- | --- | --- | --- |
| Signatures | 1.00 | 0.35 | [Known signers](signature-cost.md#known-signers) |
| Matching, and making ids | 0.62 | 0.40 | An envelope is noted once for each audience, and ids are copied whole |
| The shards' other work outside the kernel | 1.97 | 1.88 | One parse of an envelope, no decoder for a whole frame, one write buffer, and a rarer census. Not timed apart |
| The shards in the kernel | 2.10 | 1.86 | Five of eight `OK`s wait for a feed's write, the others take ids along, and ids are rarer |
| The store | 1.1 | 0.95 | Half as many syncs under a crowd, and postings merged once for each commit |
| The disk's readers | 0.32 | 0.25 | Nothing |

**What is left.** About 1.9 cores are the kernel's, mostly for one write to each reader every 20 ms, with the receiving side of loopback and the reader's wake-up. Only a longer interval would cut that,
and the p99 cannot afford it. Outside the kernel no function has over 3%. The hot lines are first touches of memory.

### Deferred OKs

We had turned this down for a bot's sake. So the client now says which relays may wait: all but the three that were quickest, and those are enough to save a message.
A relay cannot choose by itself, since it cannot tell a sender who awaits each `OK` from one who merely sends often. An `OK` waits only for a write that is already due, so a quiet community sees no change.

The price is that the count of relays which hold a message is up to a second late. If one of the three fails, so is "saved" for the next message or so.
The longer gap between syncs adds up to 20 ms to "saved" at a peak, and nothing to delivery.

### A crowd no longer holds up chat

A shard served its connections in the order of their coming. So a message waited behind thousands of writes of a rotation, and behind the requests that those brought about.
Now it serves chat first, and does a slice of the rest in each turn. In `tidewater-feeds`, on three cores, a sender on a thread of its own times its echo during a rotation among 13,000.

| | The longest echo, ms | The rotation reaches all, ms |
| --- | --- | --- |
| Before | 111, 65, 105 | 209, 213, 209 |
| With the backlog | 30, 33, 32, 25 | 298, 296, 239, 290 |

Slices were then half of the rest of the turn. They are now a quarter, which was not timed. A cluster still serves at once all the requests that a barrier lets go.

### What failed, and what was not built

- **Ticks in batches** (c3147136). We expected writes that fall together to share their cache misses, and to save a tenth. Two relays played side by side on the same cores.
  At half of `tidewater-feeds` they took 0.81, 0.76 and 0.70 cores with batches, and 0.81, 0.77 and 0.72 without. The p99 was 45 to 55 ms against 33 to 45.
  With intervals of 20 ms and 1 s they took 0.53 to 0.54 against 0.55 to 0.56. Those gains include fewer allocations, which stayed. The batches were taken out.
- **Publishing and acknowledging in binary.** Reading the JSON is now about 7 µs of a message, and the id needs its text anyway. An `OK` costs its write, and not its bytes.
- **Naming addresses and write keys once.** It would save 48 bytes of a delivery, and add a table to look into for each connection. Copying is under a twentieth of a shard's time.
- **Not looking up the short id of an envelope that is known to be new.** It is 3.5 µs, but is all that stops two envelopes from sharing one.
- **Cheaper lying fronts.** They went from 1.5 cores to 1.2 with no change, since they carry fewer frames. Six tenths of that is the kernel.

We also expected notes by audience to make matching all but free. It moved the misses instead: a write of ids now walks a second's notes and entries, which have left the cache.
