# A drop that was queued before its pick was granted waited for ever

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** She picked a role with no steward online, and dropped it offline. A steward granted the pick. Back online she kept the role, and the drop stayed queued.

**Cause.** Stewards take a drop that is dated before the admission for a replay. The client repeated it with the same date.

**Fix.** A drop that takes back this device's own pick takes the date of the first admission after it. Any other drop that an admission has overtaken lapses, with a warning. Stewards are unchanged.

**Test.** `hostile::wishes::queued_drop_is_never_answered` and `an_offline_pick_or_drop_gives_way_to_a_later_decision`.

**Cost.** A flag in the record.

## Two limits of that fix

The model that made it reported both.

**`offline-drop-beats-a-later-gift`.** The log does not say which request an admission answers, so the drop also undid a gift from staff, or a later pick on another device. That fix brought this. A model that tested it showed it on real processes, even for a pick that had never been sent.

The drop now takes the admission's date only if the pick had gone out, the role was not closed by then, and the relays hold no later pick. To find one, picks are signed with a key that only the member's devices can work out, as requests to join are.
That costs one query, and a relay can tell that a pick is a repeat. Withdrawing drops at every pick would have cost every member who picks a role a query on each connection.
Tests: `hostile::wishes::offline_drop_beats_a_later_gift` and `an_offline_drop_gives_way_to_a_later_pick_that_waited_for_a_steward`.

**`drop-crosses-a-granted-pick`.** A drop of a role that she does not hold ends once it is saved. If a steward signed the pick just then, it took the drop for a replay, and nothing was left to ask again.

A steward now remembers which pick each of its admissions answered, and grants any drop that came after that pick. Had the member's client kept the drop for a while instead, it would have undone a gift in that time.
Test: `hostile::wishes::drop_crosses_a_granted_pick`.

## Still open

- `offline-drop-beats-a-later-gift`. A gift of a role that is open, while her pick waits on the relays, is the same event as the answer to that pick. A later pick from 0fc936e is not found either. `an_offline_drop_tells_a_gift_from_the_answer_to_its_pick` is expected to fail.
- `drop-crosses-a-granted-pick`. The steward keeps that in memory, so it forgets it if it stops between signing the pick and reading the drop. Storing it has not been tried. The test's last line is expected to show it.
