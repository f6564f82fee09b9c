# A saved staff action cited an event that was then discarded

**Who found it.** A model that tested the core under load, on real processes.

**How it showed.** An admin's lines failed as his command had signed a topic, and his running app took that event over. The owner set another topic.
His next command, such as a lockdown or a kick, exited 0 once the lines were back. It never counted, on any device.
The other way round (`discarded-decision-goes-out`), a later command published an overtaken `lockdown off`, which lifted a newer lockdown.

**Cause.** All processes of a home share the stored log, but only one knows which of its events are unsaved. The new command loaded the topic as an ordinary event and cited it.
The app found the topic overtaken and discarded it, so the new action waited for a parent that would never be published.

**Fix.** A process that starts while another has an unsaved decision borrows that one's unsaved events (`Signer::borrow`). It reviews them as if they were its own, and publishes them or goes on without them.
Their records, and the commands of those that are discarded, stay with the process that signed them, so nothing is queued twice but a removal.
A model that tried to break this had a topic overtaken, and a removal from a private channel signed after it. The command discarded both, and sent a post under the old key. It now queues such a removal too, and so holds its posts.
That also mends `command-publishes-a-dropped-hand-over`, which a model that reviewed the first fix found on the virtual clock: the command published a hand-over whose heir had since been banned.

| Not borrowed | Why |
| --- | --- |
| The founding edits, while the genesis is unsaved | Nobody can overtake them |
| A succession that makes this member the owner | Its review takes it out of the log for a moment, and the process could then delete the founder's key. So a command can cite one that the app would discard for a rival. In six such pairs on the virtual clock the rival stood, and every ban that was called saved counted |

**First fix, undone.** The new process started without those decisions. A model that tried to break this found that a command then no longer followed the one before it.
`lockdown on` and then `off`, given offline, ended with a lockdown, in 7 of 7 such pairs. A `demote` did not know of the grant before it, and a repeated `channel create` made two channels.

**Cost.** A start reads the other processes' work. A borrowed event may be published twice.

**What is left.** A command [misses other decisions that the app has to sign again](command-misses-a-decision-signed-again.md). It also missed [removals that the app had yet to sign](command-overtakes-a-queued-removal.md).

**Tests.** `hostile::old_decisions::a_command_beside_the_app_*`. Both of the finder's stories hold on real processes, and so do the pairs above.
