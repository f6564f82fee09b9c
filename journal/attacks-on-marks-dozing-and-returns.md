# Attacks on marks, dozing and returns

A tester who wrote none of it read the changes from 8d443864 to da75568c, and played stories against them on real processes: three or five relays behind
the black box's proxies, and `moot app` through its local API. The program was a debug build with everything up to d171c0c6, and without 36063ebd. The controls ran 8d443864.
The machine was overloaded, so times are only upper bounds. Most stories were played once, and none is in the suite.

## Found

**A new community lives only in the state's log.** Since 7129b5f9, work that is done within half a second never empties that log, and nothing else does until a clean stop or SQLite's own checkpoint.
So 25 s after joining, `state.db` had 2,048 bytes, and even its tables were only in the log.

1. Join, cut the relays, send, and kill the app as it answers.
2. Flip byte 100 of `state.db-wal`, and start.

The community is called damaged, and the post is not sent, though `state.db-work` has it. The error advises `moot forget --force`, which gives the post up. Joining again sent it.
8d443864 opens and sends. So does the new code after one clean restart. The new tests empty the log before they begin, which is why they pass.
The smallest fix is to empty the log after a commit that has a card.

Two small ones:

- `watchUnread` refuses `firstOf: null`, though the API's page allows null for every parameter marked `?`.
- For up to 2 s after Lock has announced `locked`, a connection that stays open is still answered: `draftKey` gave its key. That connection had the token anyway.

## Held

| Change | Story | Result |
| --- | --- | --- |
| Dozing | Eight edits a second in the log. Her frames fell from 10 to 1.4 a second, so she dozed | A mention and a direct message each came in 0.2 s |
| | She is eight events behind. A member is banned, hears nothing of it, and posts twice | She shows neither |
| | A ban with a rotation at once, and then she sends | She had the epoch when the ban's call returned, after 2 s. The banned member did not show her post |
| Returning | After three bans, a rotation and six posts, the two quickest of five relays are stale and lie: `frozen`, `silent`, `drop`, `no_pages`, `truncate`, `tease_empty`, `hasty_sync` with `hide_skips`, `damage`, `phantom` | Each time she had the right epoch and log once `caughtUp`, within 2.7 s. The page was whole, and each post was new once |
| | The quickest of three is wiped, and no steward is up. Three rounds | The same epoch, log and page |
| Backlog | 450 posts in 27 s. Of five relays one delays, one invents ids and one is 1.5 s late. She is paused for 12 s | 450 shown, none twice |
| Marks | 40 channels: a program that never says, a sight with a list, a mention off screen, a second and silent connection, a read mark, a restart | No wrong or missing mark. A silent connection waits its 3 s |
| | Twelve odd calls, with up to 200,000 lists | Each was taken, or got a clear error |
| Queued work | Ten posts, a kill, and the log destroyed | Each was sent once |
| | A post is cancelled at once or after 3 s, and then a kill, with the log whole or destroyed | Never sent |
| | With and without a passphrase | The text is in no file in clear. Without one, the copy was seen empty after 2 s |
| | A home of 8d443864, killed with work queued | It opens and sends once. That release then refuses the home, and says why |
| Lock | From the first app, from a second, without a passphrase, and from an app that is still locked | Both apps end in about 2 s, or the call is refused. `read --follow` goes on, as the guide says |
| A move | The new relay acknowledges, and drops all or half of the chat | Refused. Once it is honest the move works, and a newcomer reads 30 of 30. With 8d443864 the move succeeded, and she read 16 and exited 0 |

A wrong guess: 170 ms between bans by one owner does not make the log busy, since her client gathers them into one event a second. The first story never made anyone doze.

## Not tried

- A thief's request key was only read. Nothing wrong was seen.
- A send in the instant between a rotation and its adoption. By reading, a doze changes neither the check of freshness nor the feed of rotations.
- Dozing among lying relays, or across a pause. Relays without feeds. The browser.
- Nothing showed which relay led a return, nor that the backlog was pulled. No line was full, so "newest first" was probably never reached.
- Marks in private channels, at old addresses, and from other devices.
- By reading, a move samples only chat when it reads back, and not the log.
