# Degrading gently

Which loops make more work out of lateness, and what breaks them? Those of a burst on thin lines are broken in the pool's model. **A machine that is full still does not recover.**
[The policy](client-policy-in-detail.md#late-envelopes) has the rules, and [the runs](runs/overload.md#degrading-gently) have the figures from real processes.

## The loops

| Loop | What breaks it |
| --- | --- |
| The busiest relay's readers fall furthest behind. They cannot tell, since the other relays' ids wait behind chat on lines that are just as full | One other relay, the scout, announces at the priority of chat. A reader that is behind pulls, and so spreads its load over all the relays |
| A reader that is behind changes primary, and loses its place in the old one's queue | No change for lateness while the primary is sending a backlog |
| With too many ids waiting, a reader forgot them all and listed them again from several relays: 120,000 to 400,000 ids a second among the members of `shortage-without-room` | It sheds the oldest only, and charges no relay for them |
| Gaps were fetched ahead of new chat | Beyond 10 s the newest 2 s come first, and a relay is asked for gaps only while it has nothing new |
| A reader short of processor blamed the relay, and made its fetches smaller, so each message cost more | A fetch keeps its size when the reader was slow to look |
| A lab member with events waiting in its fold stopped sharing it. Idle members then folded 15,000 events a second alone, and memory grew by 100 MB a second | The waiting events are set aside for the shared step. **This is the lab's gain only**, and it has a unit test but no measurement |

## In the model

The pool's model has a virtual clock, so the figures repeat. Its relay now follows [the reference](../docs/reference/feeds.md) in two more ways: feeds and answers at the priority of chat take turns, and a sync waits for all the feeds that it covers.

For 32 readers and a burst of 1.25 times their lines:

| Design | The latest delivery |
| --- | --- |
| Before | 23 s |
| Four scouts, and pulling once copies came twice | 23 s |
| Pulling once the primary sends only a backlog | 11.9 s |
| One scout, and any relay asked, in order | 8.7 s |
| The same, on lines that give each reader a turn only every second or so | 16.6 s |
| Kept: also pulling once the scout's ids stay missing | At most 9.7 s, for 24 to 40 readers |

The promise is 10 s, so the margin is thin. The long turns were found by a run of `surge`, in which one reader never began to pull.

A reader that can take 600 messages a second was starved for 25 s. From 15 s after that, new chat was 6 to 7.6 s late before, and is now under 2 s late.
It takes 527 bytes for each message, against 471 before, and 499 when nothing is short.

## What failed

- Fetching the scout's ids at the priority of chat while still fed whole: 15 s. The primary was replaced, and its queue lost.
- Spreading only an id's first naming: 28 s. Readers stopped pulling too early.
- Ending the pull by the age of what is spread. It never ends if no relay serves.
- Leaving ids with a fetch of low priority that was stuck: 24 s. They are now spread too.
- Other weights for the lab's threads. `shortage-without-room` collapsed with each.

## Loads that are beyond their lines

Each has 600 readers, eight relays, and 120 messages a second for 20 s. A message takes about 510 bytes of a line. To be within 10 s, the worst reader needs 80 a second.

| Scenario | Each relay's line | Messages a second for each reader | The last message is late by at least |
| --- | --- | --- | --- |
| `surge` | 30 Mbit/s | 98 | 4 s |
| `surge-x2` | 17 Mbit/s | 55 | 23 s |
| `surge-x5` | 6.8 Mbit/s | 22 | 88 s |

So no policy keeps `delivery` in the last two, for a reader who leaves during the burst. The model's tests check that nothing is lost.

## What is left

- [`shortage-without-room`](bugs/shortage-without-room.md) was behind from its first second. The 100 unshared members took about 45% of its cores. That is a steady cost, and no loop.
- The heal of `rift-busy` brings about three times its backlog, as resealed and refilled copies, and fills its cores.
- A starved member's control feed can skip, be listed again, and skip again.
- `adoption` in `stampede` and `pardon-at-once` was not traced further.

Tests: `cargo test -p folkmoot-pool -- burst shortage so_is_one`, and `those_who_are_behind_still_share_their_fold` in the client.
