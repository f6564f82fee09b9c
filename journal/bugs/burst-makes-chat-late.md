# After a burst, a reader who leaves has not been shown everything

**How it shows.** `make overload ONLY=surge` breaks `delivery`: 36 to 139 of 2.7 million deliveries in [each of three runs](../runs/overload.md). A report names its first 50 misses, and each of those is of a reader who left, or left the channel,
2 to 13 s after the burst. Such a reader is owed all that was sent 10 s earlier. In the run with 36, those who stayed were shown everything. Messages come up to about 26 s late. Nothing is lost: every message is on the relays, and `retrievable` holds.
`surge-x2` and `surge-x5` can break it too, for the account that is banned in the middle of the burst. There messages are up to one and four minutes late.

**Cause.** For 20 s the burst asks for 1.22 times what the lines carry, counting one copy of each message.

- The ids that seven other relays announce take about an eighth of the lines. Readers choose their primaries at random, so the busiest relay has 10 to 20% more than its share. Even in perfect order, its readers would be 11 to 14 s behind at the end.
- A feed that is 8 s behind skips to the present. What it skips is fetched last, so that new chat recovers first.
- After 5 s a gap is fetched at the priority of chat, [in case strangers are filling the lines](siege-gap-starved.md). Here that fetches much of what the primary is about to send.

**What failed.** These were coded, and played on the pool's model with 200 readers and the same burst. The figures are single runs.

| Attempt | Deliveries over 10 s, of about 550,000 | The latest |
| --- | --- | --- |
| None | 68,000 | 24.5 s |
| Skip after 16 s | 68,000 | 22.7 s |
| Treat a primary that is 2 s behind like one that has skipped | 108,000 | 29.4 s |
| Gaps take no turns at the priority of chat | 76,000 | 23.8 s |
| Gaps get no such priority while the primary is sending a backlog | 62,000 | 21.8 s |
| That, and skip after 16 s | 46,000 | 17.4 s |
| Both, and meanwhile no lists and no change of primary | 30,000 | 13.5 s |

The last was also played on real processes, with `surge` cut to 85 s. It missed no delivery where the unchanged code missed 466, and neither did a variant that gave ids a sixteenth of their share. But in both, more than one delivery in a hundred
from the middle of the burst was still over 20 s late, so that depended on who left. It would also let a lying primary keep its place by being slow.
And each of the last three fails `a_burst_beyond_the_lines_drains`: ten seconds after a larger burst, new chat was still 1.4 to 4.2 s late, against a limit of 0.5. So none was kept.
A whole fix needs readers to spread evenly over the relays and to stop taking ids under load, and the ids are what shows up a lying primary.

[Pulling](../making-a-shortage-end.md) spreads readers evenly, so we tried it on the test below. It began when a run of 32 envelopes was 2 s older by its dates than usual, and only the primary and one, two or three
others announced at the priority of chat. Readers who never skipped were then 9 to 16 s behind, and the latest delivery took 24.0, 27.5 and 24.5 s, against 23.4 without it. `a_burst_beyond_the_lines_drains` failed each time, at 0.7 to 0.9 s.
Dates in whole seconds show the backlog too late, and ids and requests cost what the balance gains. The code is in [a patch](../trials/pulling-by-dates.mbox).

A log of every copy that some readers of `surge` received shows how little room there is. The median reader falls 0.6 s behind in each second of the burst, so it gets about 75 of the 120 messages a second, where its share of the lines would carry 98.
Staying within 10 s takes 80, for the worst reader. About 5% of the copies are fetches that the primary overtook. So a fix must make a message smaller on the line, or do without nearly all the ids.

**Later.** A report now lists the latest misses first. In seed 53032 of [the runs](../runs/overload.md#tracing-the-missed-deadlines), the last of 227 was of a reader who left 12 s after the burst. So everyone who stayed longer was shown everything.

**Fix, in the model.** [A scout shows that the primary is behind, and readers then pull from all the relays](../degrading-gently.md). The latest delivery there takes under 10 s, where it took 23.
The issue stays open until `surge` keeps `delivery` in [runs](../runs/overload.md#degrading-gently) on a quiet machine. `surge-x2` and `surge-x5` are beyond their lines whatever the policy.

**Test.** `cargo test -p folkmoot-pool a_burst_a_little_beyond`, which used to be expected to fail, and `so_is_one_on_lines_whose_turns_are_long`.

**Cost.** One more relay's ids go at the priority of chat.
