# What a delivery costs the client

## The problem

Tidewater makes about 575,000 deliveries a second, and the readers were its largest cost. The goals were 5 µs for a delivery to a
reader who shares (from 12), 80 µs for one who shares nothing (from 122), and 250 µs for sending a message (from 600).
**None of them was reached.**

## The method

A cut of Tidewater: 1,600 connected, 240 of them reading about 640 messages a second each and sending 3, with three lying relays,
churn, and a wave of 150 bans. It was sampled with `perf` on 12 cores of an EPYC whose other 20 were compiling, so the shared cache was
thrashed throughout, and there were no hardware counters. Each figure is one run. Trust the shares more than the times.

The profile is flat, and nearly all of it is cache misses. A reader wakes about a hundred times a second, and finds its own state cold each time.

## What was changed

| Change | Share of a sharing reader's time, before | After |
| --- | --- | --- |
| Announced ids are looked for in order of arrival, beside that relay's last one (`pool/id_log.rs`) | 13.1%, in a run whose readers lagged | 2.8% |
| An OK [wakes only the outbox](waking-and-layers.md), and not every part | 7.6% for all turns, without sealing | Not measured apart |
| Publishing wakes only its relays, and after chat or an OK the pool visits only the streams of chat | 11.4% for the pool's flush | Not measured apart. The pool's own functions and all B-trees together went from 2,598 samples to 1,830 |
| A sender signs its write proof once an epoch | One of three signatures for each message | None |
| A loop over all streams for each envelope, and one over all relays, no longer run when their answer is not needed | 1.5% and 0.9% | None |

In all, the two builds in turn, with everything else that had changed between them:

| Processor time for each delivery, with sending, folding and the lab's recorder | 6f20c4c | After |
| --- | --- | --- |
| A reader who shares | 19.8 µs | 17.3 µs |
| One who shares nothing, with its store | 171 µs | 166 µs |

The cost of sending was not timed by itself.

## What is left

Of a sharing reader's time: the kernel 15%, B-trees 11%, the pool 9%, the client 8%, allocation 7%, hash tables 6%, the lab's
recorder 5%, signatures 4%, the log of ids 4%, and SHA-256 for the envelope's id 3%. No single one is worth much.

- The B-trees are mostly maps of at most 32 relays and 20 streams. Arrays indexed by their numbers would touch less memory.
- Each envelope allocates its content, its addresses and a box.
- Fewer wake-ups would cut all of it at once, and that is a matter of the feeds' intervals.

For a reader who shares nothing, the author's signature is about 40%.

## What was not done

- **Checking chat's signatures in batches.** [The batch check](../crates/protocol/src/signatures.rs) pays from 48 signatures with two or more
  for each key. A reader gets about 12 at a time, nearly all by different authors.
- **The store.** Its largest cost is writing one page of the timeline's index for each channel in each commit, which only a longer
  gap between commits would lower. That gap is part of the latency.
- **The driver** was under 2% apart from its system calls.

## A wrong guess

We expected the lookups of ids to stay cheap once the newest were in small tables, which an earlier change had done. Small for one
reader is still megabytes for the hundred on a core. What helps is reading in sequence.
