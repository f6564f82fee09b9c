# A queued staff action cited a discarded event, and never counted

**Who found it.** A model that tested the core under load and faults, on real processes. It was left over from [an earlier fix](saved-action-cites-a-discarded-one.md).

**How it showed.** An admin's app held an unsaved topic, and a command signed a ban on top of it as its own connections died. The owner set another topic. The app reconnected and discarded its topic while the command still waited.
The command said that the ban would go out. It never counted, and nothing listed it.

**Cause.** The app took over the command's event, whose parent was by then nowhere. The review asked only whether it was overtaken. So it was published and called saved, though nobody could place it.

**Fix.** An event that is taken over or borrowed without its past waits for a review, whatever its kind. If a fresh reading of a quorum does not bring that past, it is suspended (`Signer::suspend_orphans`), and what it was to do is queued again.

What its signer knew went with the lost parent, and without that an [older decision would settle it](queued-action-is-settled-by-an-older-one.md). The signer was caught up, so the events that are dated no later stand in (`Known::assume_until`).
Remembering the parents of discarded events was considered. In memory they would not reach the next process, and on disk nothing says when they may go.

**Cost.** In this one case dates decide what is newer. A staff device whose clock is wrong can have such an action set aside, or let it [overrule a later decision](orphan-overrules-a-later-pardon.md).
An event that is taken over without its past waits for one reading of the relays.

**What is left.** Nothing is suspended this way while a rescue or the undoing of a theft is unsaved, since those go out without a quorum. No test shows that case.

**Test.** `hostile::old_decisions::what_cites_a_discarded_decision_is_signed_again_unless_it_is_overtaken`, with and without a restart.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md). It has one signer, who knows what cites a discarded event.

**The case of a rescue is closed too.** Such an event is now suspended beside an unsaved rescue as well. The exception was needless, since nothing is discarded before a quorum has been read, and an event whose past has come by then is put back.
The test is `hostile::rescue::an_action_without_its_past_is_held_though_a_rescue_is_unsaved`.
