# An old join undoes a later leave

Found by a model that tried to break [the fix for queued joins](app-leaves-a-queued-join.md).

**How it shows.** A member opens her invite again while the relays are out of reach. `moot join` exits with 0, but its wish stays on the disk. She later leaves on her phone, and the first device joins her again.
Before that fix it took a command there. Now a running app does it by itself.

**Cause.** `Standing::hear_of` leaves a member's wish to join on the disk, and takes it up once she is out. Nothing ends a join that is older than the removal.

**Fix.** A leave withdraws the member's earlier wishes to join, as a join already did with leaves. A join that is older than her removal reads the withdrawals before it asks, and a kick or ban simply ends it.
A join is dated no earlier than a removal that its device knows, and one that the member has only just given is never doubted. So no clock can end those. The rules are in `membership/overruling.rs`.

Ending every join that is older than the removal would have been wrong. The removal has the date of the steward's answer, and she may have asked to leave before she asked to join.

**The same mistake elsewhere.** 2,000 random series of joins, leaves, picks and drops on two devices, with outages and restarts, showed three more.

- A leave that she had taken back offline undid a later leave on her phone. It now keeps the date of her wish, and heeds the same withdrawal.
- Taking back a leave on one device left another's later leave waiting. It now withdraws all up to that second.
- The first form of this fix ended a join that was given again after the leave, since that kept the date of the first.

**Tests.** In `hostile::wishes`: `old_join_undoes_a_leave`, `an_offline_change_of_mind_gives_way_to_a_later_leave` and `staying_ends_the_leaves_of_both_devices`. `an_offline_join_undoes_an_earlier_leave_that_was_answered_later` and `a_join_that_is_given_again_undoes_a_leave_in_between` guard the other side.

**Cost.** A withdrawal for each leave, and one query for a join that has waited. A leave on 0fc936e withdraws nothing. Which of two devices' wishes came first is told by their clocks.
