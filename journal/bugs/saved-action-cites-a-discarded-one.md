# A saved staff action cited an event that was then discarded

**Who found it.** A model that tested the core under load, on real processes.

**How it showed.** An admin's lines failed as his command had signed a topic, and his running app took that event over. The owner set another topic.
His next command, such as a lockdown or a kick, exited 0 once the lines were back. It never counted, on any device.
The other way round (`discarded-decision-goes-out`), a later command published an overtaken `lockdown off`, which lifted a newer lockdown.

**Cause.** All processes of a home share the stored log, but only one knows which of its events are unsaved. The new command loaded the topic as an ordinary event and cited it.
The app found the topic overtaken and discarded it, so the new action waited for a parent that would never be published.

**Fix.** A process starts without the decisions that another has signed and not saved, and without what that one signed after them (`Saved::leave_out_unsaved`). It is then as if it had started before them, and it gets them from the relays once they are published.

| Stays in the log | Why |
| --- | --- |
| One that anything else cites | It can no longer be discarded |
| The founding edits, while the genesis is unsaved | Nobody can overtake them |
| A succession, with its past | Without it the process would delete the founder's key, which the heir still needs. By reading, a command can still cite one that the app then discards for a rival. That was not played |

We did not have both processes answer for the event: each would queue its command again.

**Cost.** A start reads the other processes' work, and folds the log twice if there is such a decision. A command beside the app does not show a decision that is still unsaved.

**Test.** `store::tests::a_process_does_not_load_a_decision_that_another_may_yet_discard`, in `runtime`. Both of the finder's stories hold, the first with a lockdown and with a kick.
