# Packing only what a relay lacks

## The problem

Packs are kept for good, and each new device downloads all that there are. So [every needless packing](bugs/late-event-doubles-the-log.md) is paid for at every later join. It also took one turn: 2.8 s for a bare walk of 200,000 events.

## When to pack

| Option | |
| --- | --- |
| Ask only about an event that we have seen on a majority | A steward who starts after a restore has seen none, and that is the case that needs her |
| Ask about ever older events, and pack from the newest that the relay has | Members pass a restored relay the rotation and its recent past, so it would stop above the hole |
| **A relay can lose data only between connections** | Chosen. Once it has passed a check on its connection, an event that too many relays lack is late, and is passed on alone |

A steward who has just connected still cannot tell lateness from a restore. So the packing itself had to be harmless.

## What to pack

She reads the relay's packs, and counts those whose events are true, that are filed where readers look, and whose past is in packs that count. The rest is packed in the order of placing, at most 1,024 events or 256 KB in a turn, with at most 32 packs unanswered.
Counting single events would pack less after a hole, but two packs could then need each other.

The old code kept all packs in memory, so that each relay got the same envelopes. Now a pack's nonce follows from its bytes, and slices begin at fixed places.
The first version took the nonce from the whole slice. The owner signs a reset for each relay meanwhile, so the last slice differed for each, and the packs grew by half.

A member's complaint about old events uses the same code, once for each connection, and counts only packs by sitting staff.

## The copies that exist

A copy has one date, and all that follows it was packed later. A reader whose first stretch brings half as many events again as it places asks for the rest from the newest date on. If that stops short, it asks again without a date, so a false copy costs round trips and hides nothing.

| A log of 5 MB, on three relays and a virtual clock | One copy | Four copies |
| --- | --- | --- |
| A new device's download, with feeds | 5.3 MB | 8.4 MB |
| On stock relays | 28.3 MB | 39.9 MB |

The first megabyte still comes once for each copy. Avoiding that would cost every join a round trip.

## Not measured

Nothing here was run at 40,000 members. Reading a relay's packs costs the steward a download of the log for each such relay.
