# What a delivery costs the client

## The problem

Tidewater makes about 575,000 deliveries a second, and the readers were its largest cost. The goals were 5 µs for a delivery to a
reader who shares (from 12), 80 µs for one who shares nothing (from 122), and 250 µs for sending a message (from 600).
**None of them was reached,** in the first attempt or in [the second](#the-second-attempt).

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

## The second attempt

`scripts/reader-cost` now plays two cuts, `scenarios/bench/deliveries.toml` and `sends.toml`, and prints the three figures. Each is all that
the members' threads used, so it includes the kernel, sending, folding and the lab. The figure for those who share nothing also carries the
idle ones among them, and the stewards. These runs took turns on 12 cores of an EPYC whose other 20 were compiling, built with frame pointers
and without LTO across crates.

| µs of processor time, three runs each | Before | After the first seven changes below | After all but the last | Goal |
| --- | --- | --- | --- | --- |
| A delivery to a reader who shares | 15.6, 15.2, 17.4 | 14.6, 14.4, 14.4 | 13.4, 13.7, 12.7 | 5 |
| … to one who shares nothing | 147, 144, 165 | 136, 139, 136 | 99, 101, 95 | 80 |
| … of which its store | 53, 50, 62 | 47, 46, 46 | 44, 45, 42 | |

The third column also has the quicker signature check and the relays' deferred OKs, which were separate work. The first of those is about 30 of
the 38 µs that a reader who shares nothing gained there. One more run of each, under `perf` and not in turns, gave 15.7, 15.0 and 15.0 µs, and 149, 143 and 114.

A send cost 848 µs before and 872 after, in one run each under `perf`, so **it gained nothing that could be measured.** Eight socket writes
are 130 µs of it, the threads' sleeping and waking 120, the lab's recorder about 100, and sealing with its two signatures about 65.

### What each change gained

Only the groups were timed. A single change is judged by its share of the profile, in one run each. One percent of a sharing reader is 0.15 µs.

| Change | Whose time | Before | After |
| --- | --- | --- | --- |
| Relays, streams and subscriptions are in `SmallMap`s, not B-trees | A sharing reader's flush | 7.4% | 5.9% |
| A thread's sockets read into one buffer, and a whole frame is not copied | Its WebSockets | 3.8% | 1.3% |
| The relay that sends envelopes whole is read first | Its announced ids | 2.1% | 2.0%. It is meant for readers who lag, and these did not |
| A new envelope's id is looked for only in the index | Its log of ids | 1.7% | 1.4% |
| An id's text is built in one buffer, and short inputs are hashed in one call | Its ids and key masks | 7.2% | 6.1% |
| Speakers are noted in batches, and a kind of field that nobody has set is not looked up | Its judging | 5.1% | 4.1% |
| The archive takes whole batches, caches names, tests a mark before it inserts, and lets its log start again | The archive's writer, in samples | 5,992 | 5,121 |
| … of which writing pages, with the longer checkpoints | | 1,650 | 1,180 |
| … of which the mark | | 335 | 118 |
| A flush visits only the subscriptions that a frame concerned (`pool/relay/stirred.rs`) | The relays' flushes: an idle member's, a reader's | 11.8%, 4.2% | 6.8%, 3.0% |
| Fresh chat skips the test for old chat, calls have a bell, and a message is encoded in one allocation | Allocations for a delivery | 12.4 | 8.4 |
| The status lists attesters only while a move lacks keys | A reader's status, with 20 epochs | 2.0% | 1.2% |
| Silenced messages are gone through only if an admission is of someone who was removed | | See below | Not measured |

The last was found in the whole peak, and not in the cut. There, lookups in the roster grew from 2% of the readers' time to 6.5% as the wave went
on, and the reader's own turn from nothing to 1.6%. Each admission had every reader look up the authors of as many as 4,096 silenced messages.

`hostile::chat_costs` bounds the signature checks and allocations of a delivery and of a send.

### What failed

- **Letting a relay rest through frames of live chat** ([the patch](trials/resting-through-chat.patch)). Flushing subscriptions stayed at 2%.
  It also took one of the pool's tests over its bound, at 608 bytes a message against 600. It was taken out.
- **Sizing each second's set of shown messages like the last** changed nothing, at 1.4%, and was taken out.
- **A wrong guess:** that the archive's writer often committed the first message of a frame alone, and made the rest wait. Handing it whole
  batches rules that out, but the median latency did not move.

### What is left

Of a sharing reader's time, the lab itself is about 22% (the recorder, the shared results, the simulated line and the threads' sleep) and socket calls 14%.
Then come the parts' turns with sealing 9%, judging 6%, decoding 5%, the envelope's id 5%, the log of ids 5% and the pool's flush 5%.
So the lab and the kernel alone take about the goal of 5 µs.

These were weighed and not built:

| Option | At most | Why not |
| --- | --- | --- |
| A cache of freed blocks in front of mimalloc, whose free lists are cold | 4% | An allocator of our own, in unsafe code |
| Decoding envelopes by hand, and borrowing their content | 4% | A second copy of the wire format |
| Joining SQLite's writes to its log into one call | 18% of the archive's writer | It takes a VFS of our own, which must flush before a commit is visible |
| Appending messages to a table without indexes, and filing them later | Perhaps half of the store | Every process on a home would have to file them before each read |
| One signature for a send | 3% of a send | Readers would have to download and check the envelope's, and it changes the message format |

## The third attempt

**The problem.** Tidewater takes 25 to 28 cores with 10,000 connected, and 20 would leave room for a rotation. **That is missed.** We looked for work that
could go without changing a frame or a random draw, and found only a few percent.

### Where the cores go

This is `audience-10000` at 0b33b0e7 on 32 quiet EPYC cores, from 70 s of a profile of the whole machine.

| Threads | Cores | Of which the kernel |
| --- | --- | --- |
| Readers who share | 8.9 | 1.0 |
| The relays' shards | 5.7 | 2.1 |
| Members who share nothing, with their stores | 3.8 | 0.5 |
| Idle members | 3.3 | 0.3 |
| Stewards | 1.9 | 0.3 |
| Arrivals | 1.6 | 0.3 |
| The relays' stores | 1.4 | 0.3 |
| The lab's lying fronts | 1.4 | 0.9 |

So all system calls and wake-ups together are 5.7 cores. The shares below are from call trees of 15 s of the wave with 3,000 connected, on twelve cores of a busy machine.
That cut has fewer deliveries for each send than the peak has.

| Threads | Shares of their time |
| --- | --- |
| Readers who share | The lab's recorder and shared results 17%, the kernel 12%, sending with its signatures 14%, judging and the roster 8%, the log of ids 5%, the envelope's id 5%, the pool's flush 5%, the turns after a fold 4%, decoding 4% |
| Idle members | The turns after a fold 20%, taking in events 23%, the pool's receiving 13%, the kernel 9%, the pool's flush 6%, decoding 3% |
| The relays' shards | Writes in the kernel 25%, making records 16%, signatures 15%, parsing 10%, reads in the kernel 5% |

Below those, no function of ours has more than 3% of a reader.

### What each change gains

The times are the best of 3,000 rounds with a warm cache. A share is what the code had in the profile above, and so the most that the change can gain. No profile was taken afterwards.

| Change | Alone |
| --- | --- |
| `decode_replies` copies keys and ids whole | An envelope from 172 to 113 ns, and an id from 12.6 to 0.5. With seven ids that is 0.14 µs of a delivery |
| Ids are compared a word at a time, without `memcmp` | A lookup among 231 keys from 23 to 10 ns |
| `void_rotations` judges none of the 200 while all count | At most 2.6% of an idle member |
| `Pool::caught_up` does not read a subscription that nothing has stirred | At most 2.6% of an idle member, and 0.8% of a reader |
| A sender stops at the first relay that still owes an `OK` | At most 1% of a reader |
| Counting those who await a lockout does not sort their removals | At most 1.4% of a member who shares nothing |

None of them changes a count of frames, requests or checks. Tests hold the first three and the last to the answers of the slow way, and a debug assertion the fourth.
The second attempt had turned down decoding by hand as a second copy of the format. It is now compared with postcard at every byte of each shape of record.

### All of them together

`scripts/reader-cost` played both builds on twelve cores, while the other twenty were full. The second also has the split of the client's `Core`.

| | 0b33b0e7 | After |
| --- | --- | --- |
| A delivery to a reader who shares, in turns | 15.2, 14.9 µs | 12.9, 14.2, 13.5 µs |
| … to one who shares nothing | 98, 98 µs | 88, 94, 89 µs |
| … of which its store | 38, 37 µs | 33, 36, 34 µs |
| An idle member's second, 23 minutes apart | 358 µs | 294 µs |
| A steward's | 7.8 ms | 6.5 ms |
| A first join | 0.74 s | 0.65 s |

**The store was not changed, and it fell by as much as the rest.** So these runs show the machine's noise, and no gain beyond it.

A third run of 0b33b0e7 is left out. It had a p50 of 3.5 s, and broke `delivery` for 38 of 2.2 million pairs. Two large builds had just started on the machine, but the cause was not traced.

### Not built

| Option | At most, by estimate | Why not |
| --- | --- | --- |
| Writes every 40 ms, not 20 | 1.5 cores | It adds 20 ms to a calm p99 of 30 to 40, whose goal is 50 |
| A quicker inversion in the signature check | 5% of a shard, 4% of a member who shares nothing | It would be more cryptography of our own |
| The trie's leaves without their `Vec` | One miss in a lookup, 1% of a reader | A leaf would lose its cached digest, or take twice the memory |
| A cheaper recorder | 1.3 cores | It is the lab's gain, and not the product's |

### Wrong guesses

- That system calls and frames were the place to look. They are a fifth of the machine, and their number is set by the latency that we want.
- That decoding a byte at a time was the 4%. With a warm cache it is 1%, and much of the rest is its allocations.
