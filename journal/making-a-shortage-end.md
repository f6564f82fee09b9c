# Making a shortage end

## The problem, and how we knew

When a host withheld processor time from a run of `audience-5000`, the run missed hundreds of thousands of deliveries and did not recover while the load lasted. The first transport
came back to 100 ms. And with time to spare, a few short stalls left readers on lying relays and at a slower pace for a minute.

We added a fault that keeps all of a run's processes to half of its cores, and played a third of Tidewater on twelve cores, with counters for every request and copy in a throwaway build.
That cut uses 11.3 of the twelve in calm. The figures are each second, over the 250 readers who share, from single runs on a machine whose other cores were busy.

| | Calm | Filling up | Half the cores | 20 s afterwards |
| --- | --- | --- | --- | --- |
| Messages pushed | 168,000 | 177,000 | 56,000 | 151,000 |
| Messages fetched | 2,300 | 11,000 | 3,800 | 37,000 |
| Copies that came twice | 1,900 | 11,000 | 2,800 | 7,200 |
| Feeds of chat opened again | 135 | 336 | 401 | 581 |
| Changes of primary | 28 | 104 | 26 | 35 |
| Relays' disk readers, cores | 0.1 | 0.1 | 0.1 | 0.9 |

## Why it fed itself

1. **Late chat was fetched, and then came anyway.** Nothing bounded that until four primaries had been replaced.
2. **A slow answer shrank the next fetch to four ids.** So the later a reader was, the more requests each message took.
3. **A reader blamed relays for its own delays.** A thread that was stopped between reading an announcement and running its timers found the message late, while it lay unread in another socket.
4. **Lateness changed the primary and the pace**, and each change opened feeds again. A stall of 50 ms in busy chat scored as much as a liar.
5. **A full socket held up control events too.** Their feeds skipped, and the gaps were listed and searched for. Chat that was skipped was listed from the disks of up to eight relays.

The lab adds two of its own. Members who get control events in another order stop sharing folds. And the kernel shares cores between threads, so when they are short the few threads that carry
most readers get least: 0.9 of six cores, against 3 of twelve.

## The options

| Option | Result |
| --- | --- |
| Ask the primary for a sync as soon as chat is late, and count what it has not sent 32 times | `stalls-among-liars`: readers on liars 23 to 0. But one member could frame any relay, and so could one slow thread of that relay |
| Keep the slower pace only while the primary's copies are late | With the first, its p99 fell from 106 to 25 ms. Under a shortage the pace came and went, which is the fourth row above |
| Wait for a primary for as long as it sends in order | Not built. A liar could feign a backlog for as long as it liked |
| A budget for late fetches, and pulling when far behind | Chosen, in place of the slower pace |

[An earlier entry](recovering-from-overload.md) rejected a budget, because a liar would use it up. Now what a sync proves dropped is refunded, and the liar is gone before 256 are spent.

**Pulling** is what makes catching up cheap. The primary sends only ids, so nothing comes twice, and no socket fills. Eight announcements and about as many fetches a second replace 78 writes.
A reader who was catching up took 15.5 µs a message, and 21 in calm, on the same run.

**Convictions** need six authors, whom the client names after checking their signatures. The author in an envelope would not do, since anyone can make up keys. Lateness scores by its length and not by the envelope.

## What each change gained

The first two rows are the same cut and seed. It has no room to spare, so neither recovered before the load stopped.

| Build | Afterwards: copies that came twice, disk readers | Outcome |
| --- | --- | --- |
| The first two options | 7,200 a second, 0.9 cores | `adoption`, `delivery` and `silence` broken |
| Budget, pulling, larger fetches, scoring by time | 600 a second, 0.2 cores | The same promises broken |
| That, on `shortage`, which is a quarter of Tidewater and takes ten cores | | Every promise kept. The worst second's p99 was 16.8 s, and it was back under 250 ms after 14 s |
| The same with a second look before chat is late, ids once a second while pulling, and that hour's cuts in other costs | | Every promise kept. 10.5 s, and 13 s. The p99 of the last 20 s was 266 ms, **over its limit of 250** |

The parts of the second and fourth rows were not played singly. In the pool's model, a primary that is from 0.2 to 6 s behind now costs under 600 bytes a message and 20 requests a second, and nothing of it is left five seconds later.
`stalls-among-liars` passes with a p99 of 26 ms, and is back at that within a second of the last stall.

Two smaller changes spare relays at a demotion. A retired write key stays out of the filter when a channel is followed from now, which took the disk readers from 0.27 to 0.02 cores in `demotion-at-peak`.
And idle members drop demoted staff from their filters at random times within 3 s.

Single runs on a quiet machine, each scenario on cores of its own:

| Scenario | Outcome |
| --- | --- |
| `shortage` | Passes. Back under 250 ms after 12 s, and a p99 of 85 ms from then on |
| `stalls-without-end` | Passes, with a p50 of 16 ms and a p99 of 101 |
| `demotion-at-peak` | **Misses** its 50 ms, at 705. The build before this work had 463. Both have spikes of 0.4 to 1.6 s about every five seconds, from well before the demotion. The cause is not traced |
| `gatecrash` | **Misses** its 500 ms, at 696. It had 786 before, and 205 with the first two options |
| `surge` | Breaks `delivery` 179 times, as before |

## What failed

- **The budget runs out in `gatecrash`.** From the start of the raid, before any relay lies, a third of the messages are fetched, and few of those come twice. That is 7 a second for each reader, against 5.5 earned, and we did not find
  why the refunds fall short. Once relays do drop, their victims wait the extra half second. Holding nothing by a removed account against the primary did not help ([the patch](trials/removed-authors-and-the-primary.mbox)). It was [traced and fixed later](bugs/raid-spends-the-budget.md).
- **Pulling does not mend [a burst beyond the lines](bugs/burst-makes-chat-late.md).** There the announcements wait longer than the envelopes, so the reader never sees a lag.
- **Entering it only by the lag of first copies.** A primary that is suddenly 2 s behind never sends one, so everything came twice: 773 bytes a message. Fetching 64 without a budget now begins it too.
- **A fixed 300 ms before asking the primary.** Relays that were all 400 ms slow to take envelopes in were convicted in turn, and the growing wait then sheltered a real liar. That time now doubles with each eviction.
- **Two independent waits between changes of primary** doubled the changes when every primary is bad.
- **Two staff, and not two events, to convict an idle member's primary.** Before a wave only one steward signs, so idle members stayed on liars into it.

## The peak afterwards

`make bench` on 32 quiet cores, seed 3, in the order played. 6f20c4c is from before this work. f039d2b also has that day's cuts in the costs of relays, readers and idle members, so the gain is theirs together.
There was time for two runs of each, and not three.

| Build | Connected | p50, p99 | Promises broken | Cores: members, relays, fronts | Withheld |
| --- | --- | --- | --- | --- | --- |
| 6f20c4c | 5,000 | 737 ms, 5.8 s | `adoption` 2,670, `delivery` 6. And 3,260 members had not caught up at the start | 19.0, 8.7, 1.3 | 15 s |
| f039d2b | 5,000 | 18 ms, 324 ms | none | 14.0, 6.1, 1.1 | 6 s |
| f039d2b | 10,000 | 471 ms, 3.7 s | `adoption` 3, `delivery` 1,598 | 19.2, 7.5, 1.8 | 27 s |
| 6f20c4c | 5,000 | 225 ms, 2.1 s | `adoption` 231 | 17.7, 8.4, 1.3 | 2 s |
| f039d2b | 5,000 | 19 ms, 598 ms | none | 14.0, 6.0, 1.1 | 2 s |

At 5,000 the p99 is now made by a dozen seconds, the same in both runs: the rotations at 39 and 77 s, the demotion at 92 s, and one at 32 s that we cannot explain.
At 10,000 it stays under 450 ms from 4 to 38 s. It rises from the first rotation of the wave, reaches 29 s after the returners have come, and is falling when the load stops. None of these spikes has been traced.

## What is left

None of this makes a machine larger. `audience-10000` with these changes alone kept 30 of 32 cores busy from its first second, and broke five promises, in one run.
Readers who share took 8.9 cores, relays' shards 6.0, idle members 4.8, members who share nothing 3.6, stewards and returning readers up to 3.5, and the lab's fronts 2.0.

Announcements are 28 of a busy reader's 78 writes a second. Making them rarer while the primary is sound might save 0.7 cores there, but a stall would then cost 250 ms and not 100. We did not try it.
