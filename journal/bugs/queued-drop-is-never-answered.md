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

The first fix had a steward remember which pick each of its admissions answered, and grant any drop that came after that pick. Had the member's client kept the drop for a while instead, it would have undone a gift in that time.
Test: `hostile::wishes::drop_crosses_a_granted_pick`.

## The log now says what an admission answers

Both fixes left a case, for one cause. A gift of an open role, while her pick waited on the relays, was the same event as the answer to that pick. And a steward that stopped between signing the pick and reading the drop forgot what it had answered.

**Fix.** An admission to a role carries the date of the pick that it answers, or the greatest date for a gift. Any steward grants a drop that is later than that, so the steward's memory is gone. Storing that memory would have helped only the one steward, and no member.
The date is in the place of the identity, which 0fc936e accepts in any admission and reads only in the community's. A new field would have made it refuse the event.

**Tests.** In `hostile::wishes`: `an_offline_drop_tells_a_gift_from_the_answer_to_its_pick`, `drop_crosses_a_granted_pick` and `an_offline_drop_takes_back_an_earlier_pick_of_another_device_that_was_answered_later`.
`an_offline_drop_follows_the_answer_of_an_earlier_version` and `an_offline_drop_gives_way_to_a_later_pick_that_crossed_the_answer` guard the other side.

**Cost.** 16 bytes in the log for each role that is given. Members can see when a pick was made, and which roles were picked. What staff on 0fc936e sign does not say, and is judged as before.
