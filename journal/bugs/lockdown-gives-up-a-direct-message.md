# A lockdown or timeout gave up a message in an existing conversation

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** The conversation had begun on another device. A message that was queued offline was given up on reconnecting, and the first `moot dm` on a new device exited with 1.

**Cause.** Those bar only new conversations, and one counted as new until this device had fetched a message of it.

**Fix.** Such a message is queued, and judged once the member's choices and notes have been read and the conversation's messages have come.

**A failed attempt.** Waiting for the fetch alone passed on the virtual clock and failed with real processes. The messages had been fetched, but not yet read. It now also waits for held chat and for the backlog.

A model that compared two builds then found that a command ended before that wait did, so that one such message held the whole outbox, command after command. The wait now counts in `Status::asks_before_sending`. Only that model's script shows this.

**Test.** `hostile::direct_lists::a_lockdown_spares`.

**Cost.** A barred member's other messages wait meanwhile, for 24 s if she has just reopened an empty conversation. One that does begin a conversation may be given up a moment later instead of refused at once.
