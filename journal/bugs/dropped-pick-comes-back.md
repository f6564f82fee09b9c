# A pick that another device had taken back stayed queued

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** With no steward online she picked a role on her laptop, and dropped it on her phone. The laptop listed the pick for good. By reading, a steward who no longer read the drop, a week later, would have granted a repeat.

**Cause.** Stewards answer neither request, so the log shows nothing, and members cannot read requests.

**Fix.** A wish that is met already withdraws its opposites on the relays, as [staying does with leaves](other-device-repeats-a-wish.md). A repeat asks for withdrawals first, so a running device lists the pick until its next one, at most an hour later. A client whose record another process has deleted asks after 2 s.

**Test.** `hostile::wishes::dropped_pick_comes_back` and `a_running_client_soon_ends_a_pick_that_a_command_has_taken_back`.

**Cost.** A withdrawal for each such wish. One query for each repeat, and at each start while a pick waits, for which sends wait too.
