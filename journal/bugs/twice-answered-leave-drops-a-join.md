# A queued join was dropped if several stewards answered the leave

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** Under load she gave `leave` and then `join`, and both exited with 3. Three stewards, cut off from each other, each signed the leave. She stayed out, with nothing queued.

**Cause.** A retraction that came too late asked to join again only after exactly one removal.

**Fix.** It does so after any number, if all are leaves and she has not been back in between.

**Test.** `hostile::wishes::a_queued_join_undoes_a_leave_that_two_stewards_answered`.

**Cost.** None.
