# After each reconnection, sends waited 2 s for a relay that could not answer

**Who found it.** A model that traced members who reconnected in a cut of Tidewater. Each was held for 2.0 s, with seven answers in hand after 30 ms.

**Cause.** The journal had blamed the liar's delays. But that relay also replays events on the wrong feeds, so the client had caught it and opened no control feeds there. Its sync could never count, and the wait for every relay in reach ran out.

**Fix.** A relay that is left out is among the proven liars, for whom nobody waits (`Pool::withholding`).

**Test.** `herds::nor_does_a_reconnection_wait_for_it` failed before.

**Cost.** None. A new process has yet to catch the liar, so a first send after a start can still wait.
