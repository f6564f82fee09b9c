# A lagging follower's pages and searches passed for whole

**Found by.** A model that tested the client from outside, on thin lines.

**How it showed.** A follower on 500 kbit/s was 20 s into a burst of 5,000 posts. Pages skipped up to 4,911 saved posts with `partial: false`, a search missed 40% and listed no gap, and `caughtUp` stayed true.

**Cause.** Every read takes the seconds of a follow out of the stored gaps, and those seconds had no end. Only a start or a reconnection suspended that.
The stored mark could be wrong too. It moves at each sync of a relay that has named nothing which we lack. But a sync goes ahead of chat, and on a full line most relays get no turn to name anything.

**Fix.** `net/chat_lag.rs` says whether chat is late. While it is, a follow closes no gap beyond its mark, the mark stays, and `caughtUp` is false. Pages, searches, exports and reactions all ask `gaps_of`, so they fetch or say what they lack. Chat is late if:

- enough relays to save a message have each had a gap or a missing id for 5 s; or
- a message has lately come 10 s late, and either the last eight live ones did or one relay has such a gap. A relay without feeds clears that by answering a sync, which waits its turn there.

A follow also ends at a rotation whose key has not come after 10 s.

**What failed.**

| Idea | Why not |
| --- | --- |
| End the seconds at the mark | A healthy mark is up to 65 s old, so most reads would fetch or be marked |
| Sync at chat's priority | Sends would wait behind chat |
| Gaps on three relays alone | While chat is pulled in order only the scouts' ids arrive. On eight relays the follower passed for current while 17 to 29 s behind |
| Late dates, unless a sync was answered since | The same 12 s, since syncs overtake chat |

**Tests.** `hostile::late_chat`.

**Cost.** No request. It stays late for 10 s after the last late message. A member who backdates eight posts in a row in a quiet channel makes its followers fetch their pages for that long.
A line that brings nothing at all is still noticed only by a read that may fetch, or by the keepalive.

**Seen beside it.** On one stock relay and 120 kbit/s, a follower had 855 of 1,000 posts after 400 s. It says that it is behind. That is probably [the known limit of stock relays](stock-pages-fill-a-slow-line.md).

## What is left

A model that tested this fix from outside found two cases that it misses. No test shows them.

- A line of 500 kbit/s stalls for 23 s during a burst, and returns. For 5 to 6 s, pages then skip posts that were saved about 20 s before, with no gap and `caughtUp` true. That showed in three runs of three. By reading, posts that are fetched never count as late live ones.
- With 60 posts of 7 KB on 48 kbit/s, `caughtUp` stayed true for over 30 s with ten of them, and a search listed no gap.
