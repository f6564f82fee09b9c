# An outage in the middle of a refill holds every send

**How it showed.** In the check under load (seed 8063), all eight relays lost their disks. The stewards had been back for 12 s, had heard from all eight and were refilling them when two relays went down.
Every member's sends, the owner's too, then waited until those two came back 17 s later, and commands called their answers incomplete. Nothing was lost, and nothing went out under an old key.

**Cause.** An emptied relay [becomes a witness again](empty-relays-vote.md) when a steward gives it the start of the log, which comes last. She gives that only while she has answers from four witnesses or from every relay.
With no witness left and one relay down she has neither, although she had heard from all of them since the wipe. So the six relays in reach stay emptied for as long as the outage lasts.

**Fix.** A relay loses its disk only between two connections. So a steward who was fully caught up at any moment of her present connection to it has all that it lost, and it holds whatever it has acknowledged since.
She remembers that for each relay that has not shown the start of the log. If she lacks witnesses later, she sends it the whole log from her disk, and then the start.

"Fully caught up" is stricter than the rule for an ordinary refill, which only wants enough answers. That one copies from the relays that gave them, and this one cannot. So she must also have finished digging for buried removals, and no event of staff may be waiting for its past.

**What we rejected.** To remember only that she may give the start of the log. The relays that she can still copy from may be just those that missed the last ban, and the refilled relay would become a witness without it.

**After a restart.** At first the memory went with the connection or the steward's process. A relay with feeds names its run, and loses nothing during one, so she now keeps that name on disk.

**On stock relays** (`steward-restarts-during-a-refill`) there is no run. She leaves an envelope at a random address instead, and keeps that address once it is acknowledged. This was at first turned down, since anyone can publish it again after a wipe.
But whoever can do that can publish the start of the log, which already makes a stock relay a witness. It costs one small envelope on each emptied relay. The test is `and_on_stock_relays_unless`.

**Tests.** In `hostile::witnesses`: `a_refill_ends_though_…`, `so_it_does_on_relays_with_feeds_…`, `such_a_refill_has_…` and `nor_does_it_end_…`.

**Cost.** A steward who sees an emptied relay asks the others once more if their answers are old. In such an outage she uploads the log from her disk, even if three relays could have supplied it.
