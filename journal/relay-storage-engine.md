# The relay's storage engine

## The problem

A relay must sync each event before it says OK, at 3,000 events a second, for as long as the peak lasts. Each event
makes one row and five index entries. Three of those land at random: the id, the author (a throwaway key) and one of 1,200
addresses. In a B-tree that is several pages rewritten for 650 bytes, at every commit. strfry and nostr-lmdb both use
LMDB, so it was the obvious choice, and the doubt had to be settled by measuring.

## What was tried

One program drove each engine with the relay's own keys: 3,000 events a second over 1,200 Zipf-distributed tags, a synced
commit every 10 ms, for two minutes. It is `experiments/relay` in commit 80cbd3e. Each was run once, on ext4, on a 32-core
Xeon that was busy with other work, and much busier at the end of SQLite's run.

| Engine | CPU for an event | Written | For each byte of JSON | Commit: median, p99 | Size at the end |
| --- | --- | --- | --- | --- | --- |
| fjall 3.1 (LSM) | 76 µs | 12 MB/s | 6 | 1.8, 6.6 ms | 412 MB |
| LMDB, by heed 0.22 | 113 µs | 1,144 MB/s | 587 | 5.6, 24 ms | 683 MB |
| redb 5 | 146 µs | 111 MB/s | 57 | 7.1, 24 ms | 633 MB |
| SQLite, WAL | 127 µs | 157 MB/s | 80 | 6.9, 100 ms | 539 MB |

"Written" is `write_bytes` in `/proc/self/io`. It overstates LMDB, probably because the kernel counts a whole large folio
when one page of it is changed: in a further run of 15 s it read 735 MB/s, where LMDB's own write calls came to 89 MB/s.

All four kept up, so a test of throughput alone would have passed any of them. But the B-trees write seven or more times as
much, and eight relays on one disk would need 700 MB/s or more. We took fjall. The price is dearer reads (a seek visits every
level), and that the engine gives up after any failed write.

## Layout

Events are keyed by date and id, so new ones are neighbours, and the check for a duplicate rarely gets past memory.
Everything else that a filter can name is hashed to a 16-byte *term* in one index. A tag's entry repeats the event's
other terms, so "this address, this kind, these 231 authors, this bucket" is answered without loading an event. That is
what makes `have` listings cheap.

## What went wrong

- **Seeks took 90 to 100 µs, in some runs only.** Timing single queries on an imported database showed it; the load
  benchmark did not, because it ends before files grow large. By default fjall keeps the block index of a file in its upper
  levels in one piece. Our reading is that a large one does not fit a shard of the cache, and is read again for every seek.
  With indexes partitioned at all levels, fetching 100 short ids fell from 9.0 and 9.7 ms to 1.3 and 1.7 ms.
- **A second worker thread spun.** The profile had the engine's queue near the top: its first worker puts compactions back
  on the queue for as long as the other is busy. We run one.
- **Inserting was mostly cache misses**, in the skip list and in `malloc`. Sorting each commit's index entries took an
  import of 154,000 events from 4.0 and 7.7 s to 2.9 and 5.3 s, in two alternating rounds on a loaded machine. mimalloc took it
  on to 2.0 and 5.9 s, which settles nothing, but it cut the CPU of a fetch by a fifth or more in both rounds, and was kept.
- **Recovery flapped on a really full disk.** On an 80 MB tmpfs with no reserve, nothing acknowledged was lost (86,535
  events). But the relay reopened its database every second, failed again, and told most publishers "storage failed"
  rather than "disk is full". It now waits for room before it reopens, and the default reserve shrinks to fit a small disk.
- **`export` on the wrong directory made a database there**, and reported no events. It now refuses.

## Does OK survive a power cut?

SIGKILL leaves the page cache alone, so it proves nothing about syncing. We ran the relay at 4,000 events a second on ext4
on a loop device, killed it at a random moment, and copied the image while it was still mounted, which keeps only what
had reached the device. In three runs, none of 14,160, 57,379 and 26,200 acknowledged events was missing from the copy. With
`fsync` and `fdatasync` stubbed out, the copy would not open, and all 39,600 were lost. This needs root, so `make test` has
the SIGKILL and failed-write cases only.
