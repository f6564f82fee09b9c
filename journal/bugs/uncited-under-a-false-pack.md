# A false claim to have packed the log hid a buried ban

It is what was left of [an uncited ban at a start](uncited-at-start.md).

**How it showed.** While no steward was online, a member who started missed a saved ban that nothing cited, and sent under the old key. It took four of the signer's equals, or one of the sitting staff if an accident had already buried the ban.

**The cause.** A start lists removals back to the newest mark of a pack, and any of the staff can sign such a mark.

**The fix.** A mark now speaks only for its signer and her juniors. For the rest of the staff, a start asks for their newest 32 removals and rotations since the last mark that it has looked under. If the answer is full, it asks again without those who
were in it, whose newest lead to their earlier ones. Whoever has sent 96 KB is left out too, so that a heap holds nobody for good. Sends wait for that. The date of the mark is then kept on disk, so each is looked under once.

**Tests.** `hostile::eclipse::under_the_events_of_five_equals_who_claim`, and in `hostile::false_marks` `nor_does_one_by_a_sitting`, `nor_do_marks_by_equals` and `looking_under_an_honest`.

**The cost.** Nothing while the owner made the last pack. Otherwise the first start after a new mark takes one more request. That is one round trip, or two if anything is listed. It takes a few more if the packer's equals and seniors have signed over 32 removals and rotations.
An honest mark looks just like a false one, so no start can do without asking. We tried to ask sooner, beside the search of a gap, but a connection has one request at a time, so that saved nothing. There is one more record on disk.

**What was left.** A false mark still hid a ban, if the ban's own signer had since filled the answer from a device that had not heard of it. [One search](../digging-for-buried-bans.md) has since replaced this fix, and lists all of that time.
