# A queued post went out before the queued ban's rotation

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** `ban --now` and `send` were given offline. The banned account read the post. A post overtook a queued `role take` in the same way.

**Cause.** `--now` was not stored, and the outbox runs before the queue of staff work.

**Fix.** A queued `--now` queues its rotation. The member's own messages wait while a rotation, the ending of a term or a removal from a private channel is queued.

**Test.** `hostile::lost_powers::a_queued_post_overtakes_no_removal`.

**Cost.** Those messages wait as long as that work does.
