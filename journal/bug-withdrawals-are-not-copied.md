# Moves and refills lose cancellations

**How it shows.** An admin queues a ban, a snapshot of her disk is taken, and she cancels the ban. The relays hear of that. The community then moves to new relays, or each relay in turn is wiped and refilled.
When the snapshot is rolled back, her client signs the ban.

**Cause.** Only [the list of withdrawn work](bug-restored-home-runs-withdrawn-work.md) on the relays can stop it. That list lies at an address which only its member can work out, so those who copy never see it. The member forgot a withdrawal once a majority of the relays had it.

**Fix.** The device now keeps each name. Once on every connection it asks that relay for its lists, and gives it the names that it lacks. A relay that is new or has been wiped is always on a new connection.

**Cost.** A member who has ever withdrawn work sends one more request on each connection to a relay, and keeps a small record of each withdrawal for good. Other members send nothing. The record is of a new kind, so an older version refuses a home that has one.

**Still open.** A device that is offline from before the move or the refills until it is rolled back has had no chance to do this. Nor has one whose withdrawal an older version had already forgotten. No fix for that has been tried. The lists could have a second address that all members know, where a copier would find them. Anyone who has had an invite could flood that address, though, and a copier cannot tell whose a list is.

**Tests.** `hostile::queued_work::a_cancellation_outlasts` (three tests) shows the fix. `hostile::queued_work::a_device_that_is_away` is expected to fail.
