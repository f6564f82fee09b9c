# What a relay costs

The goals were 70 µs for a message on each relay, from 135, and 1.7 µs for a delivery, from 3.2. **Neither is met.** This is where the time goes, and what each change took off.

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
