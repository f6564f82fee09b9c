# After a fast clock, a leave could not be taken back

Found by a model that tested [the fix for old joins](old-join-undoes-a-leave.md) and [that for second leaves](second-leave-undoes-a-later-join.md) from outside. They brought the first two cases. The third is older, and showed while those were fixed.

| How it showed | Cause |
| --- | --- |
| She left offline under a clock that was an hour ahead, and joined again. Within that hour, a `join` did not take back a later leave | The first leave withdrew her wishes to join up to its own unchecked date, in every round |
| On relays that tell no time, a steward with a fast clock admitted her. A `join` on her phone then did not take back a leave on her laptop | The leave took the date of that admission, so the phone's withdrawal did not cover it, and the laptop repeated it |
| The same, if the laptop's own clock was fast while it was offline | The leave kept a date that had yet to come, so each repeat had a new one |

**Fix.** A leave withdraws joins only when it goes out, by the clock as the relays have corrected it, and only for the round of her last admission.
It keeps its own date, and stores the admission that its device knew beside that. Once it is saved, its date is no later than that of the request.

| Considered | Why not |
| --- | --- |
| Ignore a withdrawal whose date has yet to come | An honest one from a clock that is 2 s ahead is such a one. A wrong one counts again once its date has passed |
| Take the admission's date only while offline | An offline leave could still not be taken back |

**Tests.** In `hostile::wishes`: `fast_leave_cancels_a_later_change_of_mind`, `fast_steward_dates_a_leave` and `a_leave_under_a_fast_clock_is_taken_back_on_another_device`.
`an_offline_leave_under_a_slow_clock_follows_the_admission_that_its_device_knows` and `a_second_leave_ends_a_join_that_came_after_the_first` guard the other side.

**Cost.** A date in the record. A leave that undoes an admission which crossed her retraction now withdraws joins too. Within one membership on relays that tell no time, the devices' clocks still say which wish came first.
