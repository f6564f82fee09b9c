# Over 1,024 calls at once lost their order

**Found by.** A model that played the control of [the shuffled burst](long-burst-is-shuffled.md) again. No release had it.

**How it showed.** `seq 4000 | moot send general - --lines` put 9 to 16 lines out of place, in six runs of six.

**Cause.** A new bound on the driver's queue made each call take a permit. A call that had been given one after waiting was queued only at its next poll, and others passed it.

**Fix.** Only a call whose caller has given up holds a permit. The others are bounded by their callers, and are queued as they are made.

**Test.** `driver::handle::any_number_of_awaited_calls_are_queued_as_they_are_made`.

**Cost.** One small allocation for each call. Calls can still change places behind a driver so stalled that 1,024 have been given up.
