# A follower showed nothing new until its first page had ended

**How it showed.** In seed 7054 of the check under load, three relays listed messages that they never gave. `moot read --follow` printed nothing for 40 s after its start, and new messages came up to 20 s late.

**Cause.** It printed the earlier messages first, however long they took.

**Fix.** New messages wait for the earlier ones for 5 s at most. Then they are printed as they come, with a note, and the earlier ones follow when their page ends. Each is still printed once.

**Test.** `disk/follow_waits_for_history`, in which no relay answers the page.

**Cost.** If the first page takes over 5 s, new messages are printed before it.
