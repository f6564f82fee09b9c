# A relay said OK to an event that a reader was never sent

**How it showed.** A write failed and the event was refused. A reader was told that there was no such event. The publisher tried
again and was told `duplicate:`, and the reader never got it.

**Cause.** The failed commit was still in the engine's buffer or the kernel's cache, and came back when the database was reopened.

**Fix.** The journal is cut back to before the failed commit: at once, in case of a kill, and again when the engine has closed.
When a group takes several commits, only the events of the one that failed, and those after it, are refused.

A first fix deleted the refused events after the reopening. That left out replaceable events, deletions and restarts. A second
synced the cut at once, and on a failing device that made ext4 go read-only. The cut is now synced at the next opening. So a power
cut before then can still bring back a commit that reached the disk whole although its sync failed. Nothing can be recorded on a
disk in that state.

**Tests.** The stories `relay/refused_event_returns` and `relay/refused_event_stays_out`.

**Cost.** A failed commit reads through the journal once before it is answered.
