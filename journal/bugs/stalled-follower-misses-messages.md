# A follower whose connections had stalled missed a leaver's last messages

**How it showed.** `make faults ONLY=dealt-ahead-by-the-banned` broke `delivery` once, on a busy machine: 155 of 355,066. Those that the report listed were owed to one of the ten members who stop reading for 28 s.
With 55 such members it broke again in one run of three. All but three of those 38 messages were by one member, who had left a few seconds after sending them. The first run's record is gone, so we cannot prove that it had the same cause.

**The cause.** A leaver could backdate, so a reader believes the date of a leaver's live message only for 15 s after learning of the leave. Three things came together.

1. The first answer on a stalled connection passes for a round trip of 12 s. So the ids that the relays replayed were fetched only 6 s later, and by then the pool took them for live.
2. They waited, unopened, while the reader caught up with the log. The 15 s were counted up to their opening, and not up to their arrival.
3. A message that failed this test was dropped without a word.

**The fix.** The pool goes by when an id was first offered. The reader goes by when the envelope arrived. What still comes too late is kept as history and marked, and the follower is told of a gap, as for a late post in a lockdown.

**Tests.** In `hostile::late_reading`, one for each: `what_was_said_before_a_lockdown`, `a_leavers_last_message_is_shown_however_long_it_has_waited` and `what_comes_long_after_a_leave`.

**The cost.** Until the next rotation, a leaver who backdates can have followers told of a gap twice a minute. A ban ends that. A running client keeps 48 bytes for each leave that it has learned of.
