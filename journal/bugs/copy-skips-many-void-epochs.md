# A copy left out the chat of all but 32 void epochs

**How it showed.** A moderator rotated 41 times while her demotion was on its way, and a member sent under the first of those keys. A new device read the
message. After a move that owed nothing it did not, and the read called itself whole.

**Cause.** A copy lists only what is under the write keys that it names. It took the list that a reader names under junk, which has only the newest 32 void epochs.

**Fix.** A copy names the write key of every epoch that it has opened.

**Test.** `hostile::whole_moves::a_move_keeps_what_was_said_under_the_first`.

**Cost.** Former staff can lengthen a comparison's filters, as far as the fold's room for void events allows.
