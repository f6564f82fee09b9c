# Moves and refills lose cancellations

**How it shows.** An admin queues a ban, a snapshot of her disk is taken, and she cancels the ban. The relays hear of that. The community then moves to new relays, or each relay in turn is wiped and refilled.
When the snapshot is rolled back, her client signs the ban.

**Cause.** Only [the list of withdrawn work](restored-home-runs-withdrawn-work.md) on the relays can stop it. That list lies at an address which only its member can work out, so those who copy never see it. The member forgot a withdrawal once a majority of the relays had it.

**Fix.** The device now keeps each name. Once on every connection it asks that relay for its lists, and gives it the names that it lacks. A relay that is new or has been wiped is always on a new connection.

That did not help a device that was offline from before the move until it was rolled back. So staff also publish each list under their member key, at the archive's address. Moves, refills and comparisons copy it with the log, and need no change. Nobody gains a way to flood them, since staff could write there already.

That left the messages of ordinary members. Their lists now have a write key and a second address, which is the same for everyone. Whoever compares the community's chat lists that address too, so moves and refills copy them.
The write key keeps strangers out, as it does for chat. Each list names its member and is signed with that member's attestation key, so a copier takes only 128 KB of each member's, and one member's flood crowds out nobody else's.
A member who refills under junk asks only for the members' keys, and now names their attestation keys among them.

**Cost.** A member who has ever withdrawn work sends one more request on each connection to a relay, and keeps a small record of each withdrawal for good. Other members send nothing. The record is of a new kind, so an older version refuses a home that has one. Staff publish one more envelope for each batch of withdrawals, and a relay can see whose it is.

The members' lists are a new payload. Older versions neither read nor copy it, and lists that they wrote are still read but not copied. Whoever has the community's link can see that a member has withdrawn something, though not what.
A comparison names one more address, and under junk one more key for each member. A member's lists beyond the newest 300 or so may be left behind. As with chat, a relay that refuses old dates takes no copies.

**Tests.** In `hostile::queued_work`: `a_cancellation_outlasts`, `a_device_that_is_away`, `an_admin_who_is_away`, `a_member_who_is_away`, `junk_does_not_keep_a_members_cancellation` and `a_move_copies_little`.
