# Tracing the spikes

## The problem, and how we knew

Calm seconds of Tidewater had a p99 of 30 ms, and a dozen others 0.4 to 1.9 s. `demotion-at-peak` had a spike about every five seconds. Nobody knew why.

A throwaway build logged when each message was pressed and sealed, one delivery in 101, every reason for holding a send, every request by kind, and each turn of a member over 10 ms
or of a relay's thread over 15. Beside it we sampled how long each thread ran and waited. Each delivery over 50 ms was put down to its longest stage.

## What it showed, and what was changed

| Symptom | Evidence | Cause | Change |
| --- | --- | --- | --- |
| The spikes of `demotion-at-peak` | Single turns of 350 to 600 ms, in 30 readers. The one that we followed was in a page of history that nobody had asked for | Just after a follow, a reader did not know how far it had read. One that filters by write key took that for a long absence, reported a gap in every channel 30 s later, and fetched them through the junk | `Heard` keeps that date across a follow |
| The seconds after a demotion | Idle members went from 1.4 to 6 cores for four seconds, and made 17,000 lists a second | Everyone searched for the void rotations of the demoted at once. Readers also narrowed their filters at once | [Both are spread](client-policy-in-detail.md#after-a-demotion) |
| Honest primaries convicted at a rotation | 91 convictions among about 90 readers, with no liar | By reading the code: what a primary listed under the new key, and another relay then delivered, counted as dropped | It counts only as late |
| 50 lists for each reader at a rotation | The count of requests | A new write key was listed apart for each date on which a channel had been followed | One list |
| 28 of a busy reader's 78 writes a second | [An earlier count](making-a-shortage-end.md#what-is-left) | Announcements every 250 ms | Once a second under a proven primary: 7 writes, in the pool's model |

These were not timed singly. Single runs on twelve cores of a busy machine, with the traces on. That build also had the day's cuts in the relay's cost, and lacked two later corrections of these changes.

| p99, ms | [Before](making-a-shortage-end.md#what-each-change-gained) | After | Limit |
| --- | --- | --- | --- |
| `demotion-at-peak` | 705, and 471 with only rarer announcements and spread narrowing | 32 | 50 |
| `stalls-among-liars` | 26 | 25 | 50 |
| `stalls-without-end` | 101 | 108 | 250 |
| `busy-readers` | | 31 | 50 |

## What failed

- **Rare announcements alone** hid the start of a stall: in the pool's model one of 400 ms was not covered for at all. So a pause in busy chat now has another relay asked.
- **Giving a new primary a whole rare interval** before it answers for lateness sheltered liars, and 1.2% of messages were late where 1% may be.
- **More weight for the lab's threads of many readers** ([the patch](trials/weighting-the-labs-threads.mbox)). With 10,000 connected and about 27 cores, 41% of deliveries were late mostly because their sender's shared thread was late to press send,
  and 22% on the way to a reader who shares. Held sends made 0.4%. A thread of 40 readers gets as much of a full machine as one of a single member. But with more weight the worst seconds only came in longer runs.

A quarter of Tidewater's length with 10,000 connected, seed 3, on 32 quiet EPYC cores, in turns. Both builds have the changes above, and lack that day's cuts in the control plane's cost and the relay's later scheduling.

| | p99, ms | p50, ms | Busy cores | Promises broken |
| --- | --- | --- | --- | --- |
| The lab as it is | 1,442, 1,491, 713 | 29, 34, 22 | 26.2, 26.2, 24.5 | none |
| With those weights | 1,589, 1,688, 1,475 | 68, 68, 27 | 26.3, 25.9, 25.1 | none |

Five of the six also missed the limit of 1 s on `silence_p99_s`, by up to 0.25 s. The start of the day had a p99 of 1,688 ms on 27.7 cores and kept every promise too, in one run on another machine. So no gain in the p99 is shown at 10,000.

## Wrong guesses

- That the five seconds were SQLite's checkpoints, which come about that often. They were the times at which readers had switched channels.
- That a demotion's cost was the narrowing of filters. With that spread, the lists remained.

## What is left

- **At 10,000 there is no room for a rotation.** Until the wave's first, most seconds have a p99 of 28 to 80 ms. A rotation costs each member about 1 ms, so ten seconds of processor time, and the returners 25 more. With a few cores to spare, the backlog lasts 5 to 35 s.
  Much of that millisecond goes through all 200 epochs, in `address_use::of` and its callers. We took out one pass and one tree, and did not time that.
- **A page under junk stops its client.** The long turns above came just after the page gave up reading through junk. Its next step derives every member's envelope key in one call, which should be sliced.
- **A reader who is a quarter of a second late for a rotation** takes 64 KB of the new epoch for junk, and filters by write key from then on. In one overloaded run 89 readers did.
- In that run about 1,400 members convicted one honest relay after the demotion. We did not find why.

[A later trace](the-spike-at-a-demotion.md) took up the first of these and the last two.
