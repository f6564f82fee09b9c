# A half-filled relay looked whole for good

**How it showed.** A steward was killed, or its command simply ended, after it had copied the log to a wiped relay and before it had copied the chat. Nobody ever copied the rest.

**Cause.** The start of the log was the only sign of a whole relay, and it was copied before the chat. What was still owed was kept only in memory.

**A first fix** copied that event last. It did not wait for acknowledgements, and the copy from the steward's own disk still went first.

**Fix.** Each scope has [its own mark](old-relay-never-catches-up.md), which is written only after the relay has acknowledged everything, and only on the same connection.
Whoever next finds it missing goes on, and copies only what is still lacking. If no steward is online, a member does it. The start of the log now goes after the rest of the log is acknowledged.

**Tests.** `a_refill_that_its_steward_left_unfinished_…`, `a_member_refills_the_log_…` and `a_liar_cannot_have_a_crowd_…` in `hostile::refills`, and the story `promises/refill-dies-with-its-steward`.

**Cost.** Members who are not staff may now upload history. They wait longer the larger the scope is, and leave the work to whoever is at it.
