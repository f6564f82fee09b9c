# A fast clock revives work that a removal had ended (open)

Found by a model that tried to break [the fix for devices that are behind](offline-leave-vanishes.md), which brought it.

**How it shows.** A laptop whose clock is 120 s fast queues work offline. Within that time the member leaves and joins again on her phone, or staff give and take a role. Then the laptop connects.
Its old leave removes her again, its old pick undoes the `role take`, and its post from before the leave is published. That happens on stock relays, and on ours if the clock has been set right by then.

**Cause.** `rounds::is_of_this_round` corrects the stored date by the clock's present error, and not by the one that it had when the work was queued.

No fix has been tried.
