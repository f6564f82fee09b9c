# The checks after the second fixes

A model that wrote none of the code played the earlier stories and the outside checker's load on real processes. It used optimised development builds, of 8c14f937 unless another is named, on four cores of a machine whose load average was mostly between 100 and 290.

**They found no loss, leak or wrong answer, but two regressions:** [a false alarm](#refilled-relay-is-called-silent) and [slower follows](#many-follows-are-slower). [The benchmark](#audience-5000) missed a limit that a0c9632e keeps.

## The earlier stories

| What | First run | In the end |
| --- | --- | --- |
| 134 stories of the bugs found in 0fc936e | 122 held, and 12 could not be played | 131 held, and 3 were not played |
| 12 stories of faults found in a0c9632e | 11 held | 12 held |
| 14 cases of everyday use | 14 held | |

The 39 stories of operators and removals were not part of this run, nor were the controls.

| Story | First run | Afterwards |
| --- | --- | --- |
| `undone-purge-stays-out-of-exports` | A pardon left the posts hidden | Held with `--restore-posts`, which is an upgrade step |
| `proxy-queues-chat-ahead-of-a-ban`, `proxy-queue-stops-a-members-sends` | The relay did not start | Held with `MOOT_RELAY_OPEN=true`, which is an upgrade step |
| `conversion-looks-like-a-wipe`, `topic-with-one-replica`, `backup-lacks-acknowledged`, `deletion-undone-by-catching-up` | Their own Kafka brokers did not start in time | Held on shared brokers. They were not played on a0c9632e |
| `times-keep-the-old-zone` | The browser had not joined after 20 s | Held. It was not played on a0c9632e |
| `raid-buries-an-applicant` | About 1,380 of 2,100 had joined after 420 s | Held in 66 s on quieter cores. It was not played on a0c9632e |
| `refused-follow-succeeds-when-repeated` | 3,000 follows were not answered in 90 s, in three runs of three. Nor were they in one run of a0c9632e | Held twice with a longer wait: the follows took 170 s and 78 s |

Three stories need a build of 0cd9c06, and there was none. With a0c9632e in its place:

- `dm-before-an-upgrade-never-comes` held.
- `mention-before-an-upgrade-never-comes` could not begin, since it needs an old program that misses the mention.
- `old-program-takes-the-outbox` was refused at its first command, which named the old process. That is the upgrade step "Stop running programs first".

## The load under faults

| Seeds | Build | Result |
| --- | --- | --- |
| 9200 to 9207, 9210 to 9212 | 8c14f937 | All 11 held |
| 9208, 9209, 9213 to 9219 | f4fcd71e | All 9 held |
| 9230, with any number of relays wiped | 8c14f937 | **Broke a promise:** 3 of 80 reads after the heal were incomplete. See below |
| The same | a0c9632e | Broke another: a returner was shown a resent post from her absence |

The owner never had to run `moot relays go-on`. Eleven of the 20 seeds may wipe relays, but at most two of eight, so they do not try that rule. Seed 9230 wiped five in turn, while she was mostly online.

## `refilled-relay-is-called-silent`

Fixed. A running client asked for the owner's word on a refilled relay only while it lacked witnesses for a send. It now also asks while that relay's answer is missing from its reads.
`hostile::bulk` plays the steps below, and failed without the fix. They were not played again on real processes.

Reads exited with 4 and said that a relay did not answer, though all are up and refilled and every post is shown.

1. With three relays and the owner's steward running, Ann and Bob exchange direct messages. Ann goes offline.
2. Wipe two relays, 3 s apart.
3. Start Ann's app, and wipe the first relay again.

| Ann's read | 8c14f937 | a0c9632e |
| --- | --- | --- |
| The conversation, 15, 27 and 39 s later | Exit 4: "1 relay did not answer" | Exit 0, with a warning |
| A channel | Exit 4, the same | Exit 0 |
| The conversation, once the app is stopped | Exit 0, with a warning | The same |

With eight relays, five wiped and three wiped again, both builds exit with 4 on the conversation until the app stops, though a0c9632e gives another reason. Each was played once.

The first guess was that wiping most relays once is enough. It held in five variants, with the app running, restarted or away.

**Cause, by reading.** `Voucher::drive` in `replication/witnesses.rs` asks whether a replaced store was refilled only while witnesses are lacking. Otherwise the store stays `State::Emptied` for the verdict, which then waits for it, and `hangs_on_stores` does not have the question asked. The smallest fix, not built, is to keep asking with the back-off that is already there, in `Probe::is_due` too.

## Many follows are slower

| The app's core-seconds for 3,000 follows | 8c14f937 | a0c9632e |
| --- | --- | --- |
| Side by side | 57 | 27 |
| One after the other, under a load that changed | 125 | 15 |

The second pair was measured first, and overstated it.

In a profile, 39% was `sqlite3Reprepare`, while `Reader::marks_from`, which queries each channel at each refresh of the unread marks, had 47%. So its cached statements are parsed again at each use.
A debugger showed the same for the writer's statements. There SQLite's planner reads a bound value (`whereLoopOutputAdjust`), and the statement then expires when that is bound again. `SQLITE_DBCONFIG_ENABLE_QPSG` switches this off, but can change plans. It was not tried.

## `audience-5000`

Release builds were played in turns on a benchmark machine with 32 AMD EPYC cores. A run is spoiled if the cores waited over 100 s for the host, and **four of the six were**.

| In order | Wait for the host | p99, send to read | Cores of members, relays | Missed limits | Broken promises |
| --- | --- | --- | --- | --- | --- |
| a0c9632e | 16 s | 118 ms | 12.4, 5.4 | None | None |
| f4fcd71e | 8 s | **238 ms** | 13.7, 5.2 | **Quiet channels' p99** | None |
| a0c9632e | 133 s, spoiled | 197 ms | 12.2, 5.3 | None | None |
| f4fcd71e | 720 s, spoiled | 3,998 ms | 15.2, 5.5 | Both p99s, silence | **`delivery`, 43 times** |
| a0c9632e | 537 s, spoiled | 1,245 ms | 14.3, 5.8 | Both p99s, silence | None |
| f4fcd71e | 145 s, spoiled | 291 ms | 14.5, 5.5 | Both p99s | None |

In the one clean pair the p99 doubled, members cost 10% more, and the worst window's p99 rose from 274 to 721 ms. One pair cannot give the size of the rise. But f4fcd71e missed the quiet channels' limit of 250 ms in all three runs, while a0c9632e kept it even with a wait of 133 s.
None of this was traced, and neither were the late deliveries.

The loads differ a little. The lab's members now start with their keys stored, and f4fcd71e rotates five times against four, with the added one in the first second. They do not yet run the app's own work.
