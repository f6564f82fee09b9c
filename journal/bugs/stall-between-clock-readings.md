# A stall between two readings of the clock hangs a build with overflow checks

Found by the project's browser tests, one of which once waited for 300 s for `create`.

**How it showed.** A worker of `moot app` panicked with "attempt to subtract with overflow", and the call never returned. A release build has no such check. There the sum wraps, and the relay's time is taken as earlier by about the length of the stall.

**Cause.** `WebSockets::inquire` turned the instants of its question and of the answer into Unix times with one `elapsed()` each. If the thread lost the processor between the two for longer than the relay had taken, the answer was dated before the question.

**Wrong guess.** A clash of ports with other runs on the machine. The panic was in the output all along, ten lines above the failure.

**Fix.** The answer is dated from one reading of each clock, and the question from the answer. The other readings of the clock in the runtime, the app and the relay were searched for the same mistake. It costs nothing.

**Test.** The story `disk/stall_between_clock_readings` stalls threads there. Without the fix it failed in four runs of five: the relay's `Date`, which has only seconds, must also fall within the wait.
Stalls at every third reading in a row showed nothing, and neither did relays behind the black box's fronts, which send no `Date`.
