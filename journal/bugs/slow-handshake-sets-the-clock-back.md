# A slow answer was taken for a wrong clock

**Found by** a model that checked a record of mixed load under faults.

**How it showed.** After the relays' first answers took 9 s, a right clock was set back by 8 s, and an answer was listed before its question.

**Cause.** A relay's `Date` was compared with the time of its arrival.

**Fix.** A date that lies between the request and its answer agrees with our clock.

**Cost.** A clock that is fast by less than the delay is not corrected on that connection.

**Tests.** `a_slow_handshake_does_not_set_the_clock_back`, in `runtime`.
