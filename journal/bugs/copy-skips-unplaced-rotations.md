# A refill left out the chat under a rotation whose past was lost

**How it showed.** The event before a rotation was on no relay. A new device could [still read](rotation-without-its-past.md) what was said under that rotation.
After each relay had been wiped and refilled it could not, and the read called itself whole.

**Cause.** Such a rotation was opened only for a page of history, and later [for a move](move-outruns-the-log.md). A comparison that nobody had asked for did not know its addresses.

**Fix.** It is also opened while marks are read, and a comparison waits for that before it lists.

**Test.** `hostile::whole_moves::refills_keep_what_was_said`.

**Cost.** Staff can delay each comparison by up to 30 s, with rotations whose keys are slow to come.
