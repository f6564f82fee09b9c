# Any device gives a relay the past that it has lost

## The problem

After all relays were restored, a member gave back at most 256 KiB of the log, newest first. A longer loss needed a steward who held it. A running member never asked stock relays again, and junk at an event's address passed for the event.

## The options

| Option | Why, or why not |
| --- | --- |
| A heartbeat from the stewards, so that senders notice a rollback | A restore takes the newer heartbeats too, and an old one looks like a steward who is offline. A required one stops chat whenever none is online |
| Lift the bound, and go on newest first | A member who is cut off leaves the newest stretch on the relay, and the next one takes that for the whole past. The old code had this fault within its bound |
| **Ask back to what the relay has, then give oldest first** | A stretch that is shown has all its past, so anyone goes on where another stopped. Readers can fold each pack as it comes, and the oldest lost ban arrives first |

The bound had one job: to limit what a relay that keeps nothing can cost. Now each stretch waits until the relay shows the one before, so such a relay gets five packs on a connection, 200 KB. Others are given 48 KiB a second.

A stock relay does not say that it was restored, but it has to close its connections. So the heads are checked again once a majority has either reconnected or a new store. That reuses the check of `replication/uncited.rs`, which acts only if no more relays than can lie have the head. Asking each relay alone would let one liar have every member upload the log.

## Costs and limits

- One question to each relay for each head, after a majority of stock relays has reconnected. After a loss, about three questions and one download of a pack for each 40,000 bytes.
- In `hostile::restored_relays`, 100 bans of 250 accounts, about 800 KB, come back within 120 s, also if the member reconnects or restarts on the way.
- Someone who holds the lost event can publish it without its past, and so stop members from giving that. A steward who holds it still answers those who are stuck.
- Until a holder has been online, nothing in reach tells of the ban.
