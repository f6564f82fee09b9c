# A saved staff action cited an event that was then discarded (partly fixed)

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
| A succession, with its past | Without it the process would delete the founder's key, which the heir still needs |

We did not have both processes answer for the event: each would queue its command again.

**Cost.** A start reads the other processes' work, and folds the log twice if there is such a decision. A command beside the app does not show a decision that is still unsaved.

**Test.** `store::tests::a_process_does_not_load_a_decision_that_another_may_yet_discard`, in `runtime`. Both of the finder's stories hold, the first with a lockdown and with a kick.

## Still open

A model that reviewed the fix played the succession on the virtual clock, not on real processes. An app signs a hand-over that no relay gets, and the owner bans the heir. The app alone drops it.
But a process that starts beside the app takes it for saved, and publishes it. The banned heir is then the owner. Against a rival hand-over the rival stood in both plays, and the command's ban counted.

No fix was tried. The process would have to leave the succession out and still keep the founder's key. `hostile::old_decisions::a_command_beside_the_app` is expected to fail, as `command-publishes-a-dropped-hand-over`.
