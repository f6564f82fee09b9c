# Members who run the app

**The problem.** The lab's idle member moved a fiftieth of what `moot app` does. It kept no unread marks. It also told its client that nothing was
on screen (`Command::Idle`), which the app never does.

## Options

| Option | For | Against |
| --- | --- | --- |
| Send `WatchUnread` from the lab | A few lines | It would miss whatever the app does next. Kept for members who share |
| The whole app, through the local API | Everything | Its devices' rounds open sockets of their own, past the lab's lines and recorder |
| **The app's seat, on the lab's driver** | The app's own roster, marks, follows, pages and background work | No rounds of other devices, and no JSON |

`Community::open_driven` lets the lab make the driver, and `Screen` is a seat with no account around it.

## What it changed

Debug build, one run each, on four cores of a machine that was several times oversubscribed. **Trust the bytes and processor time, and no wait.**

| | Before | After |
| --- | --- | --- |
| `bench/idle.toml`: bytes a second of an idle member who shares nothing | 64 | 2,773 |
| The same over all members, half of whom share | 59 | 2,923 |
| Processor time of `village` and `every-step` | 55 and 66 s | 94 and 101 s |

Both of those passed five runs of five. Their slowest join took 22 s when the cores were most starved.

The first run found a cost of the app. With marks in 1,200 channels, an idle one took about 0.1 of a core, nearly all in SQLite parsing the two queries
of `marks_from` again for each channel. They are now skipped for channels with no stored post, and their gain was not timed alone. The parsing remains.

## Old Harbour, small

`bench/small-harbour.toml` has a twentieth of the past: 10,000 events and 2,000 epochs. The last column is the same past with 300 members.

| | 340 members, no app | 340, with the app | 68, all with the app |
| --- | --- | --- | --- |
| Members' processor time under load | 156 s | 621 s | 298 s |
| Promises | All kept | `adoption` broken 176 times | All kept |
| Limits with no case | None | None | Two, of the weak class |
| `catch_up_p99_bytes` (limit 200,000) | 206,000 | 621,000 | 573,000 |
| `cold_start_p99_bytes` (2,000,000) | 2,302,000 | 2,668,000 | 3,075,000 |
| `client_memory_max_mb` (100) | 30 | 34 | 37 |
| Median return, and join | 5.9 and 8.4 s | 30 and 17 s | 6.4 and 8.8 s |
| `send_to_read_p99_ms` | 5,898 | 20,709 | 950 |
| `worst_sender_p50_ms` | 7,340 | 19,923 | 254 |
| `first_send_p99_ms` | In the two above | 44,564 | 6,947 |

- Every step ran, and every limit was measured for every class with 340 members.
- The middle run was starved: 104 of 200 members were late at the start. It shows what the app costs, and not whether it keeps the promise.
- Without the app, every second whose p99 was over 1 s lay in the step in which returners send. Timed apart, those sends no longer pass for slow delivery.
- The slowest return takes 5 to 7 s even on a home line, and a backlog 4 s. The cause is not traced. The relay that is a black hole is the first suspect.
- With the app a return takes nearly three times the bytes. Unread marks, which begin before sending is allowed, are the likely cause.
- A cold start misses its limit at a twentieth of the age.

## What the whole scenario still needs

By reading, not by trying. Members who share each have a keyring of their own, of about 10 MB at 40,000 epochs. The checker keeps each event's past
as a full bitmap, which is 5 GB at 200,000 events, and goes through all rotations to find each one's height.

Both have since been fixed, and the slow returns traced: see [playing it whole](old-harbour.md).
