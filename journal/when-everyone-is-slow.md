# When every relay is slow

## The problem, and how we knew

[The new transport](positions-and-feeds.md#what-got-worse) recovered from a burst, but broke promises in `stampede` and in Tidewater, where the old one had mostly kept them.
We had no cause for either. Three tools found them, and none of the causes was in the part that we had suspected.

- A profile of the whole machine by thread, taken while the crowd was returning. An earlier profile of a calm run had been flat.
- A count of every message and record that members sent and received, by kind and priority.
- A trace of one member's requests and answers.

The figures below are single runs on 8-core VMs, with seed 914 for `stampede` and 910 for `surge` unless another is named. These VMs are noisy, so small differences mean nothing.

## A crowd that returns

| Build | p99 | Catch-up | Its bytes | Promises broken |
| --- | --- | --- | --- | --- |
| The old transport (7190d7f) | 0.58 s | 7.6 s | 1.2 MB | none |
| The new one, as it was | 10.9 s | 23.8 s | 2.2 MB | `adoption`, `delivery` |
| The relay keeps costly pages, and skips empty addresses | 0.66 s | 14.2 s | 1.8 MB | `adoption` |
| A second relay is asked less readily, and a first fetch of packs is of one | 14.5 s | 26.1 s | 2.0 MB | `adoption`, `delivery` |
| The same for control events in a gap, and the relay keeps loaded packs | 1.0 s | 14.2 s | 1.5 MB | none |
| A returner does not take again the large events that it holds | 0.26 s | 4.6 s | 0.85 MB | none |

**The relays spent a quarter of the machine on lists.** Everyone who connects asks for the owner's newest 16 control events, and the relay walked past thousands by
other staff to find them. The old relay remembered such answers, and the new code had not used that. A page is now kept for five seconds. It needs no invalidation, because
whoever uses it adds what the log has gained since. We considered an index by address and author instead, but every message would have paid for it on the disk.

**Half of a returner's download was events that it already had.** The owner's newest 16 were batches of admissions, of 25 KB each. The lines were full, so each was then
asked of a second relay as well. A client that starts with a log now leaves out a tier's older events once it holds 12 KB of newer ones. Tiers with small events are read as before. That could hide a ban, and [it now leaves them out by id](bugs/uncited-ban.md).
The cost is that an event which nobody cites, and which is older than a large one of its own tier, is found only when something cites it.

**A steward spent most of a core on each newcomer.** For each of 400 earlier epochs it worked out the staff as of that epoch, to ask whether the newcomer had been removed then. An account that no
removal has ever named needs none of that. A ban's lockout had waited 18 s behind this work, and has since taken about one.

## Asking twice

An id was asked of a second relay after a fixed 250 ms and a round trip. On full lines every answer takes longer than that, so nearly everything came twice. Now a relay is asked
for what another has yet to deliver only after three times as long as its own last answer took. Each relay is measured by itself, so a liar cannot lengthen the wait for an honest one.
A ban that has just been announced still uses the fixed wait.

The fourth row above shows that this alone did nothing for `stampede`, since the duplicates there were on the urgent path. We found that only from the trace.

## Changing the primary

When the machine was short of processor time, one traced reader changed its primary 40 times in a minute. Each change opened all its feeds again, with 15 KB of filters, and turned
the old primary's queue into ids to be fetched. Two rules now hold.

- An envelope counts against the primary only if another relay delivered it first. That alone took `surge` from 120 missed deliveries to 7, in one run each. In the pool's own model it
  lowered the useful share of the lines from 85% to 82%.
- The least time between changes doubles, from half a second to 30 s. Late envelopes go on being counted meanwhile, so a liar gets a score that honest relays take long to reach.

## Skipping later

`surge` asks for about 1.3 times what the lines carry. With a skip after 2 s, the skipped messages waited up to 29 s, until the burst was over. A reader who left meanwhile never got them.

| Rule | Missed deliveries |
| --- | --- |
| Skip after 2 s, and still send the last few messages of quiet channels | 188 and 198, all that we looked at for one reader who left |
| Skip live chat after 8 s | None on ten of the seeds 910 to 920, and 278 on seed 919 |
| The same, but after 2 s for a feed that has not caught up since it opened | Chosen. In `siege` it took the p99 from 1.5 s to 1.2 s on one seed, and two others had 0.6 and 0.7 s |

So in a mild overload messages now come late and in order. In a severe one, new messages are up to 8 s late where they were 2. On the busiest relays some still wait 20 s, so a reader who leaves
at the wrong moment can still break `delivery`.

## Smaller causes

- A gap that only a date bounds was listed by offset. The relay then went through a channel's whole history to find its last minute.
- A NIP-11 document that took over 3 s made the client treat our relay as a stock one, and take everything whole from it. The wait now starts when the handshake ends.
- Checking the write proof doubled a relay's cost for each event. A member uses one proof for an epoch, so the relay remembers those that it has checked.
- A feed that had been paused for sending junk resumed from its position, so new messages waited behind all that had come meanwhile. Unless it carries control events, it now opens at the present, and the rest is a gap.
- A client cancelled a query to a stock relay, and then counted the answer as junk.

## A relay that replays old control events

Such a relay had a separate budget for each tier of staff, and each of its envelopes cost a signature check. This was most of an idle member's traffic.

| Budget for one relay | Result |
| --- | --- |
| 96 KB for all tiers together | `eight-liars` broke `adoption` and `convergence`. When every relay lies, every relay was paused, and a ban could not get through |
| 32 KB while a majority of the relays have sent less, and otherwise 768 KB (652fda7) | `eight-liars` passed, but in the black box's seed 5008 the owner's app could not send again |
| 768 KB for all tiers together | Chosen. `eight-liars` passes, and so did nine runs of seed 5008. A replaying relay can cost each reader that much |

Seed 5008 has about 70 quick rotations. We worked out three faults from its record, and reproduced the first two in the pool's tests.

- The primary sends a rotation on two streams, and the second copy was charged as a repeat. So an honest relay used up 32 KB. The two streams are now counted apart.
- A paused feed listed its gap on reopening, was charged for the listing, and was paused again. Control events now resume from their position.
- A liar who sends no junk counted toward the majority that made an honest relay spare, though it need never answer a sync. We removed the small budget, which had been there only for speed.

Only one new seed of 35 showed this. None of the plots or fault scenarios did.

For small envelopes in the name of staff, only a sample of the signatures is now checked to decide whether the relay is forging. The event inside is still checked before it counts.

## Tidewater

These changes did not bring Tidewater back. We played its quarter-length cut, with 10,000 members connected, alternately on 7190d7f and 71c0060, on 32 AMD EPYC cores.

| Run | Old transport | New transport |
| --- | --- | --- |
| 1 | p99 of 65 s, and promises broken. The host was contended | No report |
| 2 | 516 ms | Infinite p99, and five promises broken |
| 3 | 101 ms | Infinite p99, and five promises broken |

The bottleneck is processor time on the one machine that holds everything. The old code used about 22 cores: 1.3 for the lab's fronts, 6.8 for relays and 14 for members. The new code used all that there were: 2.8, 8 and 20.
Idle mode and tables of ids that fit the processor's cache came later, and runs on a shared machine were still saturated with them. The profile is flat: a quarter in the kernel, a tenth in signatures, and then
envelope ids and their tables. Idle members also fold in different batches now, so the lab can share less of that work between them.

With 5,000 connected the old code has room to spare, so the comparison is cleaner. These runs alternate 7190d7f and 652fda7 on the same 32 cores. 652fda7 has idle mode, and still had the small budget above.

| Run | Old p99 | New p99 | Promises that the new one broke (the old broke none) |
| --- | --- | --- | --- |
| 1 | 48 ms | 1,720 ms | `adoption`, `delivery` |
| 2 | 31 ms | 1,540 ms | `adoption` |
| 3 | 31 ms | 1,769 ms | `adoption` |

The new code used 1.47 times the processor time: twice as much in the fronts, 1.4 times in the relays and 1.6 times in the members.

## Wrong guesses

- **We thought that Tidewater's runs which never ended were a livelock in the client.** The members had finished. The checker was still folding, which takes minutes after a badly overloaded run.
- **The shared budget for control events stopped all sends in `flood-control`.** Four large events were on their way when their author left the filter, and the honest relay was charged for them. A separate
  budget, reset at each ban, had hidden that. Such an answer is now charged to nobody.
- We tried gathering a reader's control events for 300 ms, not 100. Two tests that expect a second command to show promptly failed, so we kept 100 and [gave idle members longer batches](idle-members.md).

## What is still wrong

- `stampede` keeps its promises, but its catch-up is near the limits of 3 s and 5 s, and often over them. The crowd needs about four fifths of the relays' lines.
- In `siege`, a reader who reconnects has a gap, which is read at a 64th of a share. One still lacked messages 67 s later, when it left. That breaks `delivery`.
- Tidewater is not carried on 32 cores, even with half its audience.
- `surge-x5` does not get back under 500 ms. Its calm load alone fills most of the lines.
