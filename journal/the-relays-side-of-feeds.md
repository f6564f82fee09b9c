# The relay's side of feeds

[docs/reference/feeds.md](../docs/reference/feeds.md) is the protocol. This entry is about how our relay serves it, and how it bounds its link and its
memory. Every figure is a single run on 32 cores that other work kept at a load of 60 to 220. Memory figures hold under that. Times
and processor figures are poor upper bounds, and need a quiet machine.

## The problem

The old relay queued every event for every subscriber. So a slow reader cost memory, nothing urgent could overtake the queue, and the
only limits were for each connection. An independent review made it hold 3 GB with 64 idle connections, and over 10 GB in a raid.

## A feed is an offset

All threads share one log in memory, and an envelope gets its offset under the lock that also hands it to the writer. So envelopes
reach the disk in the order of their offsets. If only the store can tell whether an envelope is new, the writer numbers it, behind
everything that is already waiting.

A new envelope only wakes the feeds that it matches. For a feed that is already awake that is one look at a small table. Records are
made from the log when the connection can take them, so priorities and skipping need no queue. The log is indexed by address, and by
address with write key, so readers of chat spend nothing on what strangers write at the same address.

Two questions need the past: when a write key closed, and whether anything that has left memory matches a new feed. A Bloom filter was
considered for the second, but the first needs an exact time from the disk anyway. So one mechanism answers both: the first and last
arrival for an address or key is read once, shared, and kept up to date by the log. In the test, 50 readers of a new key cost one lookup.

Fuzzing against a naive model found one disagreement with the specification. An ephemeral envelope that had left memory was passed
over without `SKIPPED`. After a restart no relay can know of such envelopes, and no list returns them, so the text was changed.

| `tidewater-feeds`, `--threads 2` | Load | Delivered | Cores | Memory | p50, p99 | Rotation reached all in |
| --- | --- | --- | --- | --- | --- | --- |
| Before the small receive buffers | 190 | all: 161,242 whole and 637,954 ids a second | 1.44 | 357 MB | 165, 984 ms | 505 ms |
| With them | 165 | 94%, with 409 skips | 1.04 | 345 MB | 735, 2,834 ms | 2,005 ms |
| With them, beside three other benchmarks | 180 | 10%, with 26,900 skips | 0.32 | 240 MB | 3, 11 s | 8,571 ms |
| `tidewater` with `have`, at the same time as the last | 180 | 85%, and 143 clients disconnected | 1.05 | 708 MB | 0.6, 7 s | |

The aim of half a core was not shown, and these runs cannot rank the two extensions for speed. In the second the kernel counted no
dropped packets and no timeouts, so the small buffers are probably not the cause. The last two do show the difference under starvation:
feeds skip and hold no memory, while subscriptions pile up until their readers are dropped.

## The window

The kernel's send buffer is the window, because the kernel then also says when there is room. Polling each full connection for its
acknowledged bytes was the alternative, and was not built. Linux takes a write while the buffer is not full, and adds to an unsent
packet even when it is, so each write is marked as a record (`MSG_EOR`) and is at most three eighths of the window. `nix` has macros for
reading `TCP_INFO` and `SO_MEMINFO`, so the relay has no `unsafe` of its own.

## The link

`make bench-relay-link` has 100 strangers download at the top priority beside 100 readers of chat, on 17 Mbit/s that the relay is not
told of. Chat is timed after the first five seconds.

| Version | Chat's p50, p99 | Received | Queue in the network |
| --- | --- | --- | --- |
| The model's rule as it stands, three runs | 334 to 546, 800 to 903 ms | 13.8 to 14.7 Mbit/s | up to 680 KB, for over ten seconds |
| Counts smoothed, and threads held in step | 39, 114 ms | 14.1 Mbit/s | under 85 KB |
| The same with later changes, at a higher load | 49, 958 ms | 14.4 Mbit/s | not kept |

The model knew exactly what was delivered. Real acknowledgements come in bunches: one count read 5.5 MB/s on a link of 2.1, became "the
best", and the rule never to go below half of that then kept the queue full. Counts are now smoothed. The trace also showed one thread
taking nearly all of the link for 100 ms at a time, since whichever looked first took the allowance. A thread may now write only two
turns ahead of the connection that is first of all. Both changes were made together.

The relay starts with no pace at all, so that a fast link is never held back. The price is the first overload: 1 to 2 MB piled up in
the network, and took about 3.5 s to clear. That may be the p99 in the last row, but it was not traced.

## Memory

An exact running total would slow every delivery, and the kernel frees memory without saying so. So each thread counts all its
connections now and then, and in between adds up the most that can have been added. `make bench-relay ARGS=--attacks` has 15,000
connections, each from its own address, that never read. These are peaks in MB with the kernel's buffers, on four threads, from about 250 before.

| Attack | First version | After the first two fixes | After the third |
| --- | --- | --- | --- |
| Stalled feeds; none is dropped | 403 | 272 | |
| Stalled subscriptions | 706 | 600 | |
| Queries | 745 | 679 | |
| Lists | | 785 | |
| Reconciliations | | 685 | |
| Uploads | | 532 | |
| Large filters | 1,468 | 770 | |
| Large feeds | 1,640 | 906 | |
| Unfinished messages | 1,514 | 3,319 | 703 |
| Announced messages | | 3,354 | 255 |

The small regression tests passed throughout. Only the full size showed these three wrong guesses.

1. A dropped connection was no longer counted, but kept its filters until the next write turn, which under attack is far off.
2. We expected counting to keep up with the kernel's receive buffers. It held 998 MB in them while the threads were busy. Only their
   sizes can bound that, so they are now 16 KB, and larger ones are lent to 256 connections at a time.
3. The WebSocket library reserves all that a frame's header announces. We took untouched memory to be free, but 14 bytes from each
   attacker made 3.3 GB resident. The library now gets only whole frames.

## What remains

- The attacks were played one at a time. Some tables keep their size when emptied, so one attack after another could add up.
- The disk is indexed by address only. A list for some authors or a write key walks past other people's junk at that address, 32,768
  entries to a page. Nothing is hidden, but a large flood makes such lists slow and costs the relay processor time.
- Strangers who delay their acknowledgements can slow a relay on which nobody else is reading.
