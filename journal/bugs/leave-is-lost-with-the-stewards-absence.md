# `leave` exited with 0 though no relay had the request

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** With no steward online, her lines hung as `moot leave` sent its request. It said that she had asked to leave, and a steward who came later kept her.

**Cause.** Nothing counted the acknowledgements of a leave. The command took being caught up for being heard.

**Fix.** Leaves, picks and retractions count them in one place. Without enough, `leave` exits with 3.

**Test.** `e2e::pending::a_leave_that_no_relay_has_taken_is_queued`.

**Cost.** None.
