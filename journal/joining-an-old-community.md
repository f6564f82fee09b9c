# Joining an old community

**The problem.** A first join of old-harbour (200,000 events) took 48 MB, 76 s and 750 MB of memory on a line of 100 ms and 9 Mbit/s. The goals were 2 MB and 5 s from a [checkpoint](checkpoints.md),
and for a whole join the speed of the line in 100 MB. The first is met. The second is missed by four times in memory, and by 30 s in time.

## Figures

The real `moot` against eight relays with the lab's past, through a proxy that delays and paces all its sockets together. Builds have no LTO, and the machine had a load of 80 to 100.

| | Runs | Time | Received | Processor | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `moot join` from a checkpoint, until it says "Joined" | 4 | **4.3, 4.4, 4.5 and 4.8 s** | **1.37 to 1.45 MB** | 0.4 s | 61 to 64 MB |
| The same, until it has ended | | 4.6 to 5.1 s | | | |
| `moot recover` of the whole log, before | 1 | 76 s | 48.6 MB | 41 s | 751 MB |
| The same, now | 1 | 74 s | 48.0 MB | 27 s | **396 MB** |
| `moot verify`, before the last change below | 1 | 62 s | 46.7 MB | 27 s | 519 MB |

**The floors.** A checkpoint join's bytes take 1.2 s, and it has begun from the checkpoint after 1.5 s. The rest is round trips: the later events, the relays' proofs, the request, and the key.
The packs of a whole join take 40 s, and in the simulator they fill 87% of the line. Each new search costs a round trip, since a connection has one request of each priority.
**About 25 s follow the last pack,** in which messages wait for the [list of buried removals](../docs/reference/client-policy.md#buried-removals-and-rotations). It names every old removal and rotation of each admin who has not marked a pack, 512 to a page.
That wait grows with age, and is still there.

## What each change gained alone

One run each, in this order, so each row has those above it. The times are left out, since that list hides them.

| Change | Peak memory | Processor |
| --- | --- | --- |
| None | 719 and 751 MB | 41 s |
| Searches of 4 MB in place of 8, two at once. That run ended before its pages were saved | 525 MB | 25 s |
| The store folds as the log comes, the client shares that fold, and pages are written as they are made. Saved whenever the log had doubled | 607 MB | 31 s |
| Searches of 2 MB, steps of 8,192 events, and one save at the end. Of `moot verify` | 519 MB | 27 s |
| The client goes over to the pages only once it has caught up. The list of removals also read less by then | 396 MB | 27 s |

- **Wrong guess: that sharing would work at once.** The store folded 128 events for each turn of the task, and the client 2,000. So it fell behind, and both held the log. A heap profile showed it.
- **Wrong guess: that saving on the way would bound memory.** Each save passes over all rotations, which reads nearly every page back. The allocator also keeps what another thread has freed.
- Searches of 2 and of 4 MB filled the line equally well.

## Why not 100 MB

The fold is 214 MB: about 160 for events and their pasts, and 55 for indexes with random keys. Both are estimates from one heap profile.

| Option | Expected peak | Against |
| --- | --- | --- |
| **One fold in memory, shared, and freed once it is saved** | 300 MB, and 396 measured | Chosen |
| Put events in pages as they come, and keep the indexes | 140 MB until the key comes | Following links, surveying epochs and making the checkpoint again each read all events back. A page is lent for as long as its fold, so none can be dropped during a pass |
| Save every 2,000 events, and keep nothing | Under 100 MB, but for those passes | Each save writes most indexes again: gigabytes to a phone's flash |

Neither of the others was built. It would take indexes that are merged in sorted runs, and a cache that can drop a page while the fold is read.

## Where joining left the plan

- **A spoiled checkpoint leads to the whole log,** never to a later offer. One swap of folds is enough to get right.
- **The checkpoint alone must satisfy the warrant.** If later events could, a voucher's old list of relays would be followed before that was known.
- **Staff take no checkpoint.** They would have to verify before they acted.
- **Verifying is the ordinary search for the log,** on a second fold that waits for the base. So it has the same defences against junk and withheld events.
- **A verification in the background lists buried removals while messages go out,** and counts as ended only then. Otherwise every newcomer would fall silent for 25 s, half an hour after joining.
- **A base whose past the relays deny names its voucher only if nothing else is missing.** An honest one must not be blamed for lost packs.

What the simulator found: a stranger's event that cited an old one had that kept, and since staff had signed it, its whole past was then fetched one event at a time. Only the staff's citations keep such an event now.

Not tested: a browser, relays without feeds at full size, an heir's warrant in the client, and a paced verification at full size.
