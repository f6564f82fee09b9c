# A post that was offered again passed for a refill

Found by a model that tested the core under load.

**How it showed.** Every relay was wiped, and reads exited with 4. A member's app came back with a post that had been saved on only three relays, before a newcomer joined without history. A new device then read that post alone, and exited with 0.

**Cause.** `history/unrefilled.rs` takes any envelope from the lost time for a sign of a refill. A sender who may not seal a post afresh offered its old envelope as it was.

**Fix.** No reader can tell that envelope from a copy, but its sender can. She makes the readers' check first, and keeps the post at risk while its time is lost. If the relays were refilled, it goes out as before.

| Considered | Why not |
| --- | --- |
| Readers ask for several envelopes | It only moves the limit, and calls quiet communities lost |
| A refill leaves a sign of its own | Refills that are already done have none, and [marks hid a true loss](whole-history-is-called-lost.md) |

**Cost.** That post does not come back with the relays. It stays on its sender's disk, where `moot outbox` lists it with its text. Once every relay has been replaced, offering an old envelope takes one or two more searches.

**What is left.** A post that was [on its way](post-in-flight-passes-for-a-refill.md) in a young channel. And where the other relays were [only down](majority-restored-while-the-third-was-down.md) the post is still offered, since that is what it is kept for.
The sender's check also misses a loss that is known only from the dates of [a relay that was dropped](dropping-one-relay-forgets-a-loss.md#still-open).

**Tests.** `hostile::lost_posts::an_old_post_that_its_sender_offers_again`. `it_is_offered_to_relays_that_were_all_refilled` guards it.
