# Who decides what is read

**The problem.** Models that used the site found five ways to lose one's place. A tab that was closed at a channel's end came back to 100 new posts, and marked them all (10 tries of 12). So did a reload without scrolling, a jump to a mention, and a panel that covered the channel. A reply under an old post made the channel bold and led nowhere.

**The cause.** The page told the client the dates on screen, and the client moved its mark there, over whatever lay between. Three parts of the page held that back in special cases. They took the mark from the `unread` push, which has no entry for a channel that is not yet known to be unread.

## Options

| Option | Verdict |
| --- | --- |
| Take the mark when the push comes | Reasoned, not built. The page has marked by then, and no push says "nothing is unread" |
| Two marks: one for the bold name, which a glance moves, and one in the browser for the place | Reasoned, not built. It keeps today's feel, but the place would not follow a member to another device, and unseen posts would still count as read |
| Open each channel at its first unread post | Taken for threads only. In a busy channel that is 50,000 posts back |
| **One mark, which moves only over what has been on screen** | Chosen |

`Reading` (`web/src/chat/reading.ts`) asks the client for the mark, and marks nothing until it has it. The mark moves when nothing unread is above the screen, when the member has scrolled on from such a place, and when she has been watching the end since before the passed posts were written. It stops at a gap that will yet be fetched. Everything else takes her word: "Mark as read", "Jump to newest", Esc, or writing while "First unread" shows.

A mention beyond the mark needed a call that clears it alone, `markSeen`. The store and the devices' records already kept mentions one by one, so no format changed. Whether the channel is covered is asked of the browser, with `elementFromPoint`, and not of a list of panels.

## What failed

- A jump pinned the view to the end once the next page said that there was no more. Pinning only if the view was still at the bottom broke a link to the newest post in a live channel, since new posts had come meanwhile. It now pins if all that came was written after the jump.
- A reply in a thread mentions whoever began it. In a long thread the window lacks that post, and the first version mentioned nobody.

## Cost

A glance no longer clears a channel with more than a screenful unread: that takes Esc or a press. Each opening of a channel makes two more local calls, `readMark` and `threads`. Their time was not measured.
