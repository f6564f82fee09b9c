# Adding relays beside failing ones never ended

**How it showed.** Found by a model that tested removals from outside. Writes failed on two of three relays. `relays add --timeout 5s` said "still copying" without end.

**Cause.** The owner went on to her list of five though the old relays had not stored it. The fill waited for witnesses, two failing relays of five were too few to give up on, and background refills passed for progress.

**Fix.** She stays on the old list until it has stored the new one, which was done against a stale key. The command then sees that most relays cannot store anything, and says so.

**Tests.** `e2e::moved_history::adding_relays_hangs_beside_failing_ones`.

**Cost.** None.
