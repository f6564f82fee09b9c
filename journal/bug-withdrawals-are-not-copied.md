# Moves and refills lose cancellations

**How it shows.** An admin queues a ban, a snapshot of her disk is taken, and she cancels the ban. The relays hear of that. The community then moves to new relays, or each relay in turn is wiped and refilled.
When the snapshot is rolled back, her client signs the ban.

**Cause.** Only [the list of withdrawn work](bug-restored-home-runs-withdrawn-work.md) on the relays can stop it. That list lies at an address which only its member can work out, so those who copy never see it. The member forgets a withdrawal once a majority of the relays has it.

**Still open.** No fix has been tried. The lists could have a second address that all members know, where a copier would find them.

**Tests.** `hostile::queued_work::a_cancellation_outlasts_a_move` and `a_cancellation_outlasts_a_refill` are expected to fail. In their controls the ban is not signed: the test itself gives every old envelope to the new relays, or only one relay is wiped.
