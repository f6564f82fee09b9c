# A lockdown that arrived late hid what had been said meanwhile

**How it showed.** An admin's `moot lockdown on` was signed, but no relay took it, and the command exited as queued. Members went on talking. Her next command delivered it,
and every post from in between vanished for every reader, with exit code 0. Timeouts, announcement-only channels and slow mode did the same, and so did a demotion to what its target had announced.

**Cause.** Readers hid what was dated after the restriction was signed. That date does not say when anyone could know of it.

**A first fix.** A restriction that was saved over 30 s late was signed again. That left every shorter delay, and an author who lost her device or role in between.

**Fix.** Readers now hide by date only from the first merge that has the restriction in its past. Whoever signs a restriction or a demotion signs such a merge once a majority has it, and signs none while it is unsaved.
Any other merge will do too, such as the mark of a pack. A post from before that is shown with the mark that a backdated one has always had. If the merge is late or never comes, nothing is lost. Nothing is signed again.

**Why it takes a second event.** Without one, an honest post from before a late restriction looks exactly like an altered client's post under a prompt one. To show both would let altered clients write at the
end of any announcement channel for ever. Only something signed after the relays took the restriction can tell them apart, and a merge is the least that can: it changes nothing, and older programs read it.

**Tests.** In `hostile::restrictions`: `a_restriction_that_reaches`, `a_restriction_that_is_under_half`, `a_late_restriction_that_is_never`, `late_slow_mode`, `a_late_demotion` and `a_steward_does_not_confirm`. The story is `disk/late_lockdown_hides_saved_posts`.

**Cost.** One more event of about 200 bytes for each restriction or demotion, or for each burst of them. Until some merge follows a restriction, such as one by an older program, an altered client's posts under it are marked in history and not hidden.
They are hidden live as before. The app reads its open page again after each merge. Older programs still hide from the date of signing.

A kick or a ban still counts from when it was signed, since what its target says from then on is meant to be hidden.
