# Erasing deleted text

**Problem.** A model that looked at members' disks from outside found a deleted post in `messages.db-wal` for as long as a follower ran, and in a browser's profile after the tab had closed.
An edit's old text, removed and purged posts and deleted channels stayed for good, by design: [what is shown is judged at each reading](judging-older-messages.md), so that an undo needs nothing from the relays.

## What to keep

| Option | Verdict |
| --- | --- |
| Keep hidden text, sealed under a key that staff hold | An undo would need that key, from someone who may have left |
| Delete the rows | An undo would not know where the holes are, and the author could not delete a hidden post's files |
| **Blank the text, keep the row, and fetch it again if it is needed** | Chosen. After an undo, reads are incomplete until the relays have answered. What they have expired meanwhile is gone, as it is for a new device |

## Who notices that text is needed again

The first plan had the writer work that out from each change to the log. But blocks, timeouts, removals and a copy with an earlier date can all change which edit counts, and one missed case would be a wrong answer.
So the reader notices: it meets the blank row, a gap opens, and the read begins again. A search would not meet the row, so it first looks at all blanked rows, once for each state of the log.
That left an open screen without the posts, since it reads only the disk after an undo. So in a followed channel the client fills such a gap unasked, and the screen is told when the text is back (`erased.spec.ts`).

The writer only has to find what to erase, where a missed case costs no answer. A removal names its post. A purge, a deleted channel or the end of a term has all posts read, 4,096 at a time and at most every 5 s.
An index by author would spare that, but would cost each message one more page at the peak. Admissions and rotations cost one small write a second at most.

## When

| Text | Leaves the rows after | Why |
| --- | --- | --- |
| Deleted, removed, purged | At most 1 s, or 6 s and the reading of all posts | |
| Replaced by an edit | 10 s | A ban that voids the edit is usually just behind it, and would otherwise cost a fetch and a blank post |

The log of writes is then emptied, at most every 10 s, since that holds up new messages for a sync. A command does all of it before it ends. What is due is in the database, so the next start goes on after a kill.

We expected SQLite to leave copies of moved rows in a page's unused space despite `secure_delete`. A test that edits and deletes 300 of 400 posts of mixed sizes found none.

## What is left

- If the program is killed or the tab closed within those seconds, the text stays until the next start. [That time is now shorter](what-a-disk-loses-and-keeps.md#a-kill).
- A direct conversation's envelopes stay on both members' devices, encrypted, as they do on the relays.

About 600 lines came, without tests, and about 40 went.
