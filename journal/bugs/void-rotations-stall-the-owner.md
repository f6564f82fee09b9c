# Thousands of void rotations could stop the owner's client for half a minute

Found by `security/void_rotations`, once, in `make test` on a busy machine.

**How it showed.** The owner's app used 32 s of processor time, and her rotation took 37 s. Played alone, the story held with 3.4 s.

**Cause.** Not proved, since the failing run was not profiled. In the run that held, two fifths of the time went to `was_authorised`, which takes away all later rotations for each one that it judges. A copy that looks for unattested chat judges all 4,500, and at the measured cost that is about the time lost.

**Fix.** `Terms::as_of` leaves void rotations alone, since taking one away changes nothing.

**Test.** That story, and the fold's tests against its naive model.
