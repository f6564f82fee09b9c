# A post that is offered again passes for a refill (open)

Found by a model that tested the core under load.

**How it shows.** Every relay is wiped, and reads exit with 4. A member's app comes back with a post that was saved on only three relays, before a newcomer joined without history. A new device then reads that post alone, and exits with 0.

**Cause.** `history/unrefilled.rs` takes any envelope from the lost time for a sign of a refill. A sender who may not seal a post afresh offers its old envelope as it was.

**Why it is open.** No reader can tell that envelope from a copy. Asking for several would only move the limit, and call quiet communities lost. A refill needs a sign of its own that names its source's store, since [marks without that hid a true loss](whole-history-is-called-lost.md). That was not tried.

**Test.** `hostile::lost_posts::an_old_post_that_its_sender_offers_again`, expected to fail.
