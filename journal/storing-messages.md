# Storing messages

## The problem

A member of Tidewater Commons who follows ten channels gets about 600 messages a second. Each must be shown exactly once, even
across a crash, and soon. The outbox needs an fsync before it may say "queued", and a message must not wait behind that.

## The design

Two SQLite files with a writing thread each. Keys and unsent work are synced. Messages are not, since the relays have them:
the mark of how far a channel was followed is in the same file, so whatever a power cut takes is fetched again. Checkpoints,
which sync, run on a third thread. SQLite still syncs the log's header once after each, about every three seconds at this rate.

A message is committed before it is shown. Showing it first would allow rare, large commits, but a crash in between would show
it twice. Edits, deletions and reactions are rows of their own whether or not their post has come, and the post's text is worked
out again from all of them, so no order of arrival needs its own code.

## Measurements

All on a heavily shared 32-core machine, so in CPU time, with the variants running side by side.

First, four `moot read --follow` at once on 8 relays, with 12,000 messages of 400 bytes in 20 s (the sender is
`crates/runtime/examples/steady.rs` at 186fcee; the variants set `COMMIT_GAP` or `POSTS_PER_INDEXING` to 0). One run, at a
load average near 300, which gathers messages into batches by itself and so flatters the first row:

| | Storing thread, per message | Whole process | Written |
| --- | --- | --- | --- |
| Commit and index at once | 117 µs | 14% of a core | 212 MB |
| At least 10 ms between commits | 97 µs | 13% | 189 MB |
| Index 256 posts at a time | 81 µs | 12% | 148 MB |
| Both | 75 µs | 11% | 129 MB |

That looked cheap, but the lab runs some fifty such readers on one machine, where the thread cost 160 µs a message. The second
round used `cargo run --release -p folkmoot-runtime --example store_cost`: 200-byte messages into an archive of 100,000.

| | Per message, two runs | Wait until shown: median | p99 |
| --- | --- | --- | --- |
| As above (604257b) | 95, 82 µs | 5.8, 5.7 ms | 25, 26 ms |
| No index until the first search; read back in the writing transaction; an unchanged name written hourly (c8e2b97) | 63, 58 µs | 5.7, 5.6 ms | 11, 11 ms |
| The same with 2 KB pages | 62, 52 µs | 5.7, 5.5 ms | 48, 12 ms |
| The same with 1 KB pages | 65, 57 µs | 5.6, 5.5 ms | 22, 11 ms |

Nine other runs of the first row gave 97 to 113 µs, so the noise is about a fifth. The guess that smaller pages would help,
since each message dirties a random page of the index of ids, was wrong, and they stay at 4 KB. Part of the gain is work put
off and not saved: a home that has searched once pays for the index again.

The aim was 30 µs, and it is **missed**. Nearly half of what remains is in the kernel, mostly writing pages a hundred times a
second. Fewer commits would buy that with latency, and showing before the commit with exactly-once.

## Ids that end in their time

Ten seconds into an archive of 100,000 hid the real cost. In the whole of Tidewater, some 270 s and 160,000 messages in, the thirty
readers who store what they read fell up to a minute behind, while everyone else was on time. Each message rewrote a random page
of the index of ids, first in the log and again at the checkpoint. Together they wrote 161 MB/s for 3 MB/s of messages, to a disk
that the relays needed too, and the index had outgrown SQLite's cache. A phone would have fared no better.

| In Tidewater, all readers together | Written | Storing threads | At 270 s |
| --- | --- | --- | --- |
| Ids that are only a hash, 4 KB pages | 161 MB/s | 1.1 cores | Not reached: the disk stalled every relay first |
| 1 KB pages and rarer checkpoints (c931435) | 71 MB/s | 2.0, rising to 4.0 | A p99 of 39 s among those readers |
| **Ids that end in their time, 2 KB pages** | 60 MB/s | 0.7, and level | Nothing |

We thought of an index of ids that is filled in large sorted steps, which needs no change to the protocol. It only puts the cost
off: once the index is larger than a step, each id has a page to itself again. So an id is now its hash and four bytes of its
time, and the index sorts by the time first. The time comes last so that people can still name a message by the first digits of
its id. That lookup now reads the whole index, which only the command line does. The control log's index got the same, by date.

Received control events are also synced at most once a second. A wave had made every member's disk sync for every ban.

## A send that failed and arrived

On a real full disk (a 1 MB tmpfs), `moot send` said that the disk was full and exited with 1, and the message appeared for
everyone. Frames do not wait for the disk, so it had been saved by the relays before the cancellation. Its author would have
sent it again. The tests had filled the disk only while offline. Now a message that the disk refuses while it is on its way gets
5 s to be saved by the relays, and is then a success. One that is not saved by then is cancelled, though some may have read it.
