# Smaller faults of the app and the command line

Each is shown by the story of its name in `blackbox/stories/app`. None of the fixes changes a format or costs speed.

| Story | What happened | Now |
| --- | --- | --- |
| `follow-outlives-channel` | `read --follow` waited in silence after its channel was deleted, or it was removed from it | It ends with an error |
| `follow-replays-old` | `read --follow --limit 2` printed old messages as new if one of the newest was deleted | The start is taken before deleted messages are left out |
| `page-whole-while-leaving` | While a member was leaving, a page asked no relay and called itself whole | It is fetched, or is marked `partial` |
| `removal-called-failed` | An admin outside a private channel removed someone, and was told that it had failed | The command no longer tries to change a key that it cannot |
| `left-but-admitted` | `moot leave` during a request to join said "You have left", and the account was then admitted | It is refused, since the relays have the request |
| `app-ignores-queued-leave` | A running app never took over a queued `moot leave` | Running processes look for that wish, as they do for messages that were given up |
| `follow-after-forget` | After `forget` and `join` on one connection, `follow` succeeded and nothing came | A connection remembers which opening of the community it told |
| `bare-number-bans-all` | `ban --joined-after 600` meant a time in 1970, and banned every plain member | A small bare number is refused |

The app also put a refused edit back into the box as a new message, so that Enter posted it. It now goes back to editing ("a refused edit…" in `web/tests/untrue.spec.ts`).
