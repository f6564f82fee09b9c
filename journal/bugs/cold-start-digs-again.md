# A new device downloaded the log again and again

**How it showed.** In a ban wave, on a slow connection whose primary dropped some bans, a new device downloaded 2.9 MB where 1.6 MB would do.

**Cause.** Until a client had caught up, each new gap counted as a failure to close the old one. So each pass started twice as far back.

**Fix.** The depth starts afresh once everything that a pass looked for has been placed.

**Test.** `hostile::peak::a_new_device`.

**Cost.** None is known.
