# Moves and refills lose cancellations

**How it shows.** An admin queues a ban, a snapshot of her disk is taken, and she cancels the ban. The relays hear of that. The community then moves to new relays, or each relay in turn is wiped and refilled.
When the snapshot is rolled back, her client signs the ban.

**Cause.** Only [the list of withdrawn work](bug-restored-home-runs-withdrawn-work.md) on the relays can stop it. That list lies at an address which only its member can work out, so those who copy never see it. The member forgot a withdrawal once a majority of the relays had it.

**Fix.** The device now keeps each name. Once on every connection it asks that relay for its lists, and gives it the names that it lacks. A relay that is new or has been wiped is always on a new connection.

That did not help a device that was offline from before the move until it was rolled back. So staff also publish each list under their member key, at the archive's address. Moves, refills and comparisons copy it with the log, and need no change. Nobody gains a way to flood them, since staff could write there already.

**Cost.** A member who has ever withdrawn work sends one more request on each connection to a relay, and keeps a small record of each withdrawal for good. Other members send nothing. The record is of a new kind, so an older version refuses a home that has one. Staff publish one more envelope for each batch of withdrawals, and a relay can see whose it is.

**Still open.** The cancelled message of an ordinary member whose device is offline from before the move or the refills until it is rolled back. These ways out were considered, and none was built:

- Archiving everyone's lists. Copiers ask only for the staff's keys, which is what keeps strangers' junk out of a refill.
- Having a steward republish them. The member would then have to read whatever any of the staff put at her address, so one moderator could hold up an admin's queue.
- Giving up all queued messages after a move. That would lose honest ones far more often.

For the second of those reasons, a list is also lost on a relay that refuses old dates, where the copier must sign it afresh.

**Tests.** `hostile::queued_work::a_cancellation_outlasts` (three tests), `a_device_that_is_away` (two) and `an_admin_who_is_away` show the fix. `a_member_who_is_away_during_a_move` is expected to fail.
