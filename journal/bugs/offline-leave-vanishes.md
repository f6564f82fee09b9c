# A leave, pick or post from a device that was behind was dropped

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** She left and rejoined on her phone. Later her laptop, off meanwhile and now offline, queued `leave`. Once it was online she stayed a member, and nothing warned. A pick went the same way after a pick and a drop on the phone (`offline-pick-vanishes`). A post was given up as written before her leave (`offline-post-of-a-returner-is-given-up`).

**Cause.** Work carries the round of the log that its device knows. So a removal that was older than the work passed for its answer.

**Fix.** Work that is dated 2 s or more after the last removal, and in the community after her return too, counts for the present round. A leave or pick that the relays have saved keeps its round whatever its date. One that lapses says so in a warning.

Dates alone would not do: a leave from a fast clock would be carried out again after each return.

**Test.** `hostile::wishes`, under the three names. `an_offline_leave_gives_way_to_a_later_join` and `a_request_that_a_fast_clock_dated_is_answered_once` guard the other side.

**Cost.** One more write for each leave or pick, and a flag in their records. Earlier records are read as unsaved.
