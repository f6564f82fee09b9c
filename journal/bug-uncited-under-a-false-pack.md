# A false claim to have packed the log hides a buried ban

**This bug is open.** It is what is left of [an uncited ban at a start](bug-uncited-at-start.md).

**How it showed.** While no steward is online, a member who starts misses a saved ban that nothing cites, and sends under the old key. It takes four of the signer's equals, or one of the sitting staff if an accident has already buried the ban.

**The cause.** A start lists removals back to the newest mark of a pack, and any of the staff can sign such a mark.

**What was tried.** Marks by former staff, and those dated far ahead, [are now ignored](bug-false-marks.md). A question about each member of staff would find the ban, but is too much for every start. A steward asks it.

**Tests.** `hostile::eclipse::under_the_events_of_five_equals_who_claim` and `hostile::false_marks::nor_does_one_by_a_sitting` are expected to fail.
