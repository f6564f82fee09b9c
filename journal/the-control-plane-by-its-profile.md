# The control plane, by its profile

**The problem.** With 10,000 connected, idle members took 3.2 cores, stewards 1.8 and arrivals 1.5. A flat profile showed little but cache misses, so we took call trees.
`perf` could not unwind our binaries, and a short script did it from `.eh_frame`.

**How it is measured.** Times are of a cut of Tidewater with 2,500 connected and 30 messages a second, on twelve cores, over 12 s of the wave. Each is one run, and the rest of the machine was busy.
Counts are from `hostile::costs`. The times were taken with most changes together, so only the counts say what one gains alone.

| | Before | After | Goal |
| --- | --- | --- | --- |
| An idle member's second of the wave | 400 µs | 330 µs | 200 |
| A steward's, the median, who also reads chat | 10.6 ms | 10.6 ms, before the fix for keys below | 5 |
| Arrivals who share | 0.88 cores | 0.71 | |
| A first join | 5.87 MB | 5.79 MB, and 0.6 s of processor time | 4.5 MB, 0.5 s |
| A reconnection | 51 KB | 57 KB | 50 |
| Loading the stored log, natively | | 0.11 s | |

## Idle members

Half of their time went to waking, and half to the eleven events of each second. Eight relays wrote at eight phases of their own.

| Option | Why, or why not |
| --- | --- |
| The client syncs with all relays on its own timer | It adds a write for each read |
| Ticks count from the `OPEN` | Under load the eight are not handled together |
| **An interval that is not round ticks on the Unix clock** | Chosen. It needs no new record, and clients still differ from each other |
| One batch of 8 s for everything | The events of four seconds would be left for the moment of a rotation, when time is shortest. Not built |

Ids now come with the primary's batch, so a dropped parent would be fetched after the wait for it had ended. Fetching at once for any early event cost 11 more requests and 27 KB a minute with honest relays. Doing so only after a whole batch costs nothing.

The pool's flush fell from 14% to 10% of a smaller whole, which is less than we expected. In this cut the replaying relay probably wakes everyone each second. Wake-ups were not counted.
The rest is about 14 µs for each event, spread over decoding, the envelope's id, and look-ups in a fold that is never in the cache.

A reconnection's bytes are mostly the missed events, at 502 each. How many there are depends on where in a batch the line is cut, and the test now cuts it later.

## Stewards in reserve

- They take requests in batches, so the admission often came first, and the request then had its three signatures checked. The first one for each account is now dropped unchecked: 34 checks for 80 joins became 19.
- With their ids in step, and control events in batches if they read no chat, 141 frames became 112.
- **Requests for a key fed themselves.** Only the absent owner had the first epoch's key. A steward who was asked for it asked the others, who did the same. There were more of these than requests to join, and each of 68 stewards opened them all.
  That was about a seventh of a steward's time. One who is asked now tries only her own wraps.

## A new device on a thin line

| Change, each on top of those before | Adoption | Download |
| --- | --- | --- |
| None | 25.8 s | 901 KB |
| Packs before any stream of staff, and the key's pieces meanwhile | about 13 s | about 500 KB |
| 64 buckets named at first, not 512 | 11.1 s | |
| No second copy while most relays owe an answer | 10.5 s | |
| The loose events before the streams too | 8.5 s | 503 KB |

**A wrong guess.** The first pack came after 5.5 s, and we blamed second copies. It was the upload: 512 addresses to eight relays take 3.5 s at 150 kbit/s. So the rule about copies was taken out, and put back when the test of a line that is shared evenly showed 673 KB without it and 559 KB with it.
Fewer buckets alone take a restart's upload from 135 KB to 77 KB. A log of over 768 KB takes one more round for it.

A newcomer whose primary had dropped its admission waited 1.2 s for the next ids, with the key in hand. A delivered key now has it sync.

## A thousand pardons

Each unban was an event of its own, for a thousand members to read. Their signer also went through all her unsaved events for each waiting command, in each pass, without reading her sockets. On six cores she took 40 s to adopt a rotation.
Unbans now share events as bans do. Members also spent 8% of their time looking for flooding staff among a banned admin's waiting events, which they now do only while there is a gap.
On six cores `pardon-at-once` then kept every promise, in one run of a debug build. The slowest adoption took 2.6 s, and the slowest readmission about 65 s.

## Lockouts

With every answer taking 5 s, beside liars and restarts, another random stream gave a lockout of 62.5 s. A steward who had just started counted the next batch from the signing of the last rotation, ten seconds after its keys were dealt.
She now allows for that, by at most the 7 s that keep two batches 31 s apart, and the same run takes 54.5 s. In it a restarted steward took 25 to 75 s to catch up, which is not traced.

## Long steps

Packs are checked and folded in slices of about 2,000 events. A rotation's operations on the curve depend only on its salt, so they are done 384 at a time beforehand, and the roster may change meanwhile. Loading the stored log is still one step.

## The fold

A pack is folded with one pass over its accounts, and a set of a few recent events takes one leaf. The fold's share of the unshared members' time fell from 21.5% to 17.8%.
Two answers about the request key were 8% of arrivals' time, and are now kept until a term changes. **Loading gained nothing that we could measure:** it is page faults and misses in three tries of 50,000 keys.

## What is left

- **4.5 MB is below the log.** By arithmetic, 50,000 admissions take 3.1 MB and 10,000 bans 1.7. Naming signers by a short reference into the fold would save 0.6 MB, but a pack could no longer be read alone. Going further needs checkpoints.
- Signatures are 0.22 s of a join. [Single checks with AVX-512](signature-cost.md) are now quicker than a batch, and might halve that. It was not tried.
- The reasons against a signature that vouches for earlier events [still hold](what-the-control-plane-costs.md#a-first-join). Positions are not stored.
