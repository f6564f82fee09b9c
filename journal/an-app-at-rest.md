# An app that costs little when nothing concerns its member

**Problem.** In a ban wave a passive member took 5.6 ms of processor and 55 wake-ups a second, where the client of a0c9632e took 0.86 and 5. The app worked once for every member times every control event, and ten tasks each polled on a timer of their own.
A returner also folded her log twice and filed 40,000 names while she was catching up. The aims were 2 ms and 12 wake-ups, and a return in 3 s at the peak.

**Result.** The wake-ups meet that, and the processor time does not. Returns at the peak were not measured here.

## Figures

Four cores of a machine with a load of 60 to 130, so **trust processor time and wake-ups, and no wait**. "Before" is 7224acf9 with thin LTO. Our builds had no LTO and had frame pointers, which counts against them.
The last build also has unrelated changes to the client and the pool.

### A passive member

[`idle-apps.toml`](trials/idle-apps.toml): 85 passive members who share nothing, and ten bans a second from 20 s. Each cell has milliseconds and wake-ups a second, over all of one member's threads.

| | Calm | The wave's first 9 s | Later |
| --- | --- | --- | --- |
| Before, three runs | 1.6 to 1.8, 20 to 21 | 11.1 to 11.8, 135 to 151 | 5.3 to 6.0, 63 to 72 |
| Step 1, one run under `perf` | 1.4, 5.7 | 9.7, 29 | 5.7, 16 |
| Steps 1 and 2, one run under `perf` | 1.2, 4.8 | 5.3, 18 | 3.9, 13 |
| **Steps 1 to 3**, two runs in turns with "before" | **0.9 to 1.0, 3.5 to 4.0** | **3.5 to 4.1, 13** | **2.7 to 3.2, 8.9 to 10** |

1. **No polls.** A client changes only with input, so its notes and the app's state are looked at within a second of input, and never otherwise. The watchers of files share that beat. The writers sleep until they have work, or a rewrite wakes them. A quiet channel's marks wait up to 10 s for another commit. Others' comings and goings share one sync a second, and the roster takes them in one reading, or none. These were measured only together.
2. **Names.** Naming five of the removed was 0.85 ms of the 5.3 that was left: each name decoded all thousand of its admission, on every push. Now only the one is copied, and only when the log has changed. That left 0.25 ms.
3. **One sync for a batch.** A trace showed that a dozing member's batch comes in two parts. The first was synced at once and the second a second later, each with a round of the roster and the state. In a wave the first now waits too.

Of the 3.8 ms after step 2, the client had 1.65, the app 0.8, the runtime's snapshots and notes 0.25, the writers 0.25, readings 0.3, and the lab's recorder 0.12.
**What stands in the way is the fold:** 0.7 ms, over half of it reading and decoding pages that a ban touches for the first time. And a wake-up runs on cold caches, so a calm member's three or four cost 0.25 ms each.

### A real `moot app`

The lab's members have no account around their community, and so hide these. One community on three relays, 30 s, one run each.

| | Wake-ups a second |
| --- | --- |
| Before | 46 |
| Steps 1 to 3 | 31 |
| The home is read only while a command has it open, and a process sends itself no heartbeat (a debug build) | 11 |

The devices' look every two seconds remains, and tokio wakes a second worker for many a task.

### A returner

24 who come back after 200 epochs. Milliseconds for each second of the run, from profiles of one run each.

| | After step 1 | Now |
| --- | --- | --- |
| The start's fold, the packs' signatures, and folding them | 560 | 525 |
| The second fold, saving it, and handing it over | 470 | Put off for 15 to 45 s, so beyond this run |
| The directory | 250, at once | 150, resting 15 times as long as it works |
| The largest member's memory | 65 MB | 56 MB |

The app also often listed all 40,000 members, since more of the log came while it filed names, and it took that for a directory that could not catch up. It now tries again.
Waits were 2.2 to 8.8 s before and 1.9 to 19 s after, following the machine's load. They show nothing.

**The log is still folded twice.** A damaged page is made again from the stored rows, and must come out byte for byte, so pages are folded in fixed runs of stored events. The client folds in whatever runs come, and also holds events that are not stored.
Saving its fold needs pages that do not depend on the runs, or giving up that repair. Neither was tried.

### A busy reader

One profile of 40 readers who share nothing, each with about 600 messages a second and 25 sends. The cores were overloaded.

| Part | ms a second | The least, by estimate |
| --- | --- | --- |
| The author's signature | 10.1 | 10.1 |
| Decrypting and decoding | 3.2 | 1.5 |
| The pool, and judging | 3.9 | 1.5 |
| The archive's writer: rows 4.2, reading them back 2.6, commits 2.2 | 13.2 | 5 |
| Describing and pushing | 5.1 | 1 |

So it is at about twice its floor, and the profile is flat. For readers who share, all of `Reader::judge` is a tenth: filters 3.3%, the last posts 2.3%, and the roster 1.4%. We left those, and did not measure disk writes.
One thing changed: noting what a screen was given no longer starts the 10 ms between commits, which the next post had to wait out. Its gain was not measured.

## Options

| Question | Chosen | Against |
| --- | --- | --- |
| When to look at the status | On the next beat after input | Comparing it after every batch: it costs 50 µs cold. Looking inside the input's own wake-up: a burst has several batches, so a later look is needed anyway |
| How long others' bans may wait for the disk | One second | Three for a dozing member: it would halve little more than step 3 did, and eat most of the 5 s after which a disk counts as stalled |
| How a sleeping writer learns of a rewrite | Whoever finds the file open wakes all in the process | A slow poll: a rewrite waits only 5 s |
| When to read all posts after a term ends | If something that hides or shows posts has turned void, or staff had hidden posts of that account | Always, as before. After a restart it still is, since the earlier verdicts are not stored |

Neither that nor keeping the roster's looks across a rotation was timed here. Tests bound both.

## What it costs

- In a wave, screens and bots hear of other members' comings and goings up to a second later. Silencing does not wait for the disk, and is as prompt as before.
- After a crash, a quiet channel is fetched again for up to 10 s more.
- After a long absence, plain members' namesakes are marked some seconds later. Those of staff need no directory.
- Only a rewrite in the same process wakes a sleeping writer. A command that finds a home half encrypted while another program owns it waits 10 s and warns, before the owner finishes the work. That is from reading.
- A program that ends within 45 s of a long return folds those events at its next start.

## Wrong guesses

- That fewer wake-ups would bring the processor time down with them. Step 1 took away three quarters of them, and hardly any time.
- That waiters for a semaphore keep their order. They are woken in order and can run in another, so bounding the driver's calls that way shuffled a burst of over 1,024 sends. Now only calls that were given up count.
