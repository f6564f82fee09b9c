# A closed tab lost its read marks for other devices

**Found by** a model that tested the static site in real browsers.

**How it showed.** A mention that was read 15 s before closing stayed unread elsewhere.

**Cause.** The notes were stored once a minute, and a worker gets no notice of its end.

**Fix.** They are stored within 2 s of a change.

**Test.** None in the project.

**Cost.** At most one small sync in 2 s, while the member reads.
