# Forty equals hid a buried ban from a member who started

It is what was left of [an uncited ban under a false pack](uncited-under-a-false-pack.md).

**How it showed.** No steward was online, and nothing cited an admin's ban. Forty other admins each signed 33 bans and marked the log as packed, or each put junk among the removals. A member who then started sent without knowing of the ban.

**The cause.** Both searches for buried removals leave out whoever fills an answer, and ask again. Both stopped after 32 questions, so that an admin who kept appointing could not hold a start for ever.

**The fix.** After 32 questions they take up no more of the staff, but go on with those whom they were asking about. Each question settles or leaves out at least one, so they still end.

**Tests.** `hostile::false_marks::nor_do_forty` (two tests).

**The cost.** Nothing with fewer than 32 such staff. Otherwise a start waits for one more question for each of them, and an admin can appoint hundreds. Staff commands do not wait for that, so a senior can remove them.
