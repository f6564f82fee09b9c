# An old wipe marked a later channel

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** One relay of three was wiped and refilled. The owner then made a private channel with no steward running, and another relay went down. A read exited with 4, and said that two relays had not answered. 0fc936e does not have this bug.

**Cause.** `CopyCheck` asked which stores were new since time 0, and not since the channel was made.

**Fix.** It goes back no further than the channel's first naming, void or not, less 2 s for clocks. That holds for public channels and for the search for edits too.

**Test.** `hostile::emptied_pages::an_old_wipe_marks_no_later_channel`.

**Cost.** None.
