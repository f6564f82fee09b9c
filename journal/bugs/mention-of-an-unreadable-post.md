# An edit of a post from a member's absence counts as a mention that cannot be shown

**Found by** a model that tested leaving, roles and queued work from outside.

**How it shows.** She leaves and returns. An edit then adds her name to a post from between. It counts as an unread mention, but she never gets the post's key. Marking the channel as read clears it.

**Cause.** The edit is under a key that she has. It counts before its post has come, so that a failed fetch loses no mention.

**Not fixed.** No fix was built. The post's id gives only when it was written, and one that was written in her absence may have been sealed after her return. Going by that date would swallow true mentions.
The mention would have to be dropped once a complete search has found no post that she can open.

**Test.** The story `app/mention-of-an-unreadable-post`, which is expected to fail.

**Fixed later.** If a key that the channel had within 3 s of the post's writing was withheld from her, the mention does not count until the post comes. So the date swallows nothing: it only decides which way the doubt leans.
The app, and every ten minutes any running client, searches from the writing to the edit, and drops the mention once that time is whole without the post. A short command does not search, so until then it does not count a true one.
The first try asked whether she had the epoch's text key, which every later member inherits. The story now holds.
