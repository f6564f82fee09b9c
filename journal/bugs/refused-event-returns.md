# A relay said OK to an event that a reader was never sent

**How it showed.** A write failed and the event was refused. A reader was told that there was no such event. The publisher tried
again and was told `duplicate:`, and the reader never got it.

**Cause.** The failed commit was still in the engine's buffer or the kernel's cache, and came back when the database was reopened.

**Fix.** The journal is cut back to before the failed commit: at once, in case of a kill, and again when the engine has closed.
When a group takes several commits, only the events of the one that failed, and those after it, are refused.

A first fix deleted the refused events after the reopening. That left out replaceable events, deletions and restarts. A second
synced the cut at once, and on a failing device that made ext4 go read-only. The cut is now synced at the next opening.

A power cut before then can bring back a commit that reached the disk whole although its sync failed. So after any unclean
stop, the envelopes of the last commit get new offsets, after every position that a reader can hold. Making feeds resume
before that commit also worked, but clients take a position that goes back for a sign that the relay has lost data.

**Tests.** The stories `relay/refused_event_returns`, `relay/refused_event_stays_out` and `relay/refused_event_survives_a_power_cut`.

**Cost.** A failed commit reads through the journal once before it is answered. After a kill, readers are offered the last
commit's envelopes a second time. The `marks` table has one more key, which older versions ignore. Each envelope
adds 40 bytes to its commit.
