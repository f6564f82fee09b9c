# An heir who had asked to leave was told that she was leaving

**Found by** a model that tested removals and ownership from outside.

**How it showed.** The new owner was told that nothing new could be read, though she could read and send.

**Cause.** The wish outlived her becoming the owner, who cannot leave.

**Fix.** Becoming the owner ends the wish, and takes the request back.

**Test.** `hostile::successions::heir_has_asked_to_leave`.

**Cost.** None.
