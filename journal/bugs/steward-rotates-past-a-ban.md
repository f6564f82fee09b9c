# A steward among liars can give a banned account a new key (open)

**Found by.** A model that read the documents for limits that stood in for fixes.

**How it showed.** Three relays deny a saved ban, two missed it and hold only its rotation, and the three that have it are out of reach. A senior's steward rotates after 10 s, and includes the banned account.

**Cause.** It cannot tell that from [a withheld parent](withheld-parent.md) with three relays down. It gets the same five answers in both.

**Fix.** None. Waiting for seven denials would close it, but any moderator could then hold all messages while two relays are down, and `obstruction::a_seniors_steward_rotates_past_a_withheld_parent` requires a rotation in that very case. It takes six faulty relays of eight. With three wiped relays in place of the liars, the steward signs nothing.

**Test.** `hostile::orphans::a_steward_rotates_past_a_ban_only_among_liars`. Its second case is expected to fail.

**Why a narrower key does not help.** The steward could give its key only to those in the unplaced rotation's cohorts. But the liars deny those pieces as they deny the ban, and the two other relays hold the rotation alone.
That is byte for byte the made-up rotation of the other test, whose pieces do not exist. There the key must go to everyone, and here it must not. The first relay with the ban to return ends it, since the ban is then pending.

**An attempt that was undone.** We had the steward never rotate past a withheld past, so that she waits for seven denials as members do. That is one condition in `steward/obstruction.rs`, and it closed the leak.
But one made-up rotation by any moderator then held every member's messages while two relays of eight were down. `obstruction::a_seniors_steward_rotates_past_a_withheld_parent` and `crafty_staff::a_withheld_parent_in_a_private_channel` failed.
That stall is within the three faulty relays that we allow for, and the leak takes at least five.

No format tells the two apart either. A hostile moderator can run the honest program, and publish its rotation to those two relays and nothing else anywhere.

## Later: outages tell the two apart

Our relays say when they were down. A denial now counts for little if its relay was down in the minute before the rotation's date. If the others could all be liars, the steward makes no rotation of that scope on her schedule or to end the hold, until seven relays have denied the past or it comes.
The test's first two cases hold, with another ban due meanwhile. The third is expected to fail: the two relays tell of no outage, as stock relays do not, or missed the ban in a partition.

**Cost.** A moderator can hold messages until a senior acts by hand, if two relays are out of reach and she dates a made-up rotation into an outage of others.
