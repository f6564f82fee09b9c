# A fast clock revives work that a removal had ended (partly fixed)

Found by a model that tried to break [the fix for devices that are behind](offline-leave-vanishes.md), which brought it.

**How it shows.** A laptop whose clock is 120 s fast queues work offline. Within that time the member leaves and joins again on her phone, or staff give and take a role. Then the laptop connects.
Its old leave removes her again, its old pick undoes the `role take`, and its post from before the leave is published. That happens on stock relays, and on ours if the clock has been set right by then.

**Cause.** `rounds::is_of_this_round` corrects the stored date by the clock's present error, and not by the one that it had when the work was queued.

**Fix.** `rounds::earliest` takes the earliest time that the date can stand for. It takes off the present error and any step back in this run, and 5 minutes if the relays tell no time. A date that has yet to come counts for nothing.
A running client now judges another process's work at once. It used to leave it on the disk, and would have taken it up once its date had passed.

**Tests.** `hostile::wishes::fast_clock_revives_old_work`, `a_running_client_does_not_wait_for_the_date_of_a_fast_clocks_work` and `an_offline_leave_stands_on_relays_that_tell_no_time`.

**Cost.** On relays that tell no time, work that is queued within 5 minutes after a removal that its device has missed lapses, with a warning. 0fc936e dropped all such work.

**What was left.** The clock is set right while no client runs, and the date has passed when one next does. The disk and the relays then hold just what they would if a true clock had dated the work later. The first test's last line was expected to show it.
The same goes for a clock that is over 5 minutes fast on relays that tell no time.

| Considered | Why not |
| --- | --- |
| Use no date, and end all work whose device had missed a removal | It brings back [the commoner bug](offline-leave-vanishes.md), which takes no wrong clock |
| Store the correction with the work | Offline there is none |

**Closed** by [one queue](../one-queue.md). Work that a removal or another decision has overtaken is now held, and no date is asked. The test is a plain assertion.
