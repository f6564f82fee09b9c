# A lab without a coordinator

**The problem.** One scenario has to run 13,000 real clients and 240 million deliveries beside eight relays on one
machine, and later the same on a thousand one-core machines from which only a few tens of kilobytes each can be fetched.
A process may have 20,000 open files, so even one machine needs six processes of members.

## One plan, derived everywhere

The obvious design is a coordinator that tells workers what to do and collects what happens. We did not build it: on a
thousand machines it is one more thing that partitions and power cuts hit, and on one it would be in the path of every
send, so its own lag would hide the system's.

Instead every process draws the whole plan from the scenario and the seed. Tidewater's 1.3 million sends take about half
a second. Since a reader knows when each message was due, it can compute its own latencies and tell what it missed, and
a worker's record is histograms and exceptions. `run` only launches the subcommands that a cluster would.

Two things cannot be planned. A step's `when` is passed on as a note on the relays, which already reach everyone. Clocks
are compared with one machine's over UDP; the relays' `Date` headers would have needed nothing new, but count whole
seconds. The log names its relays `relay0.lab` and so on, so one history serves on any hosts.

## Measuring one client's memory

A process for each measured member would give a true resident size, but each would hold its own copy of the plan, and a
crashed one would lose its record. Per-thread counters in the allocator go wrong as soon as the store's thread frees
what the client's made. So each block carries its owner in a 16-byte header. That is exact for the client, the driver
and the sockets' buffers (20 MB at 40,000 members and 10 epochs, 29 to 43 MB with 200 epochs and 10,000 bans), and
leaves out SQLite's own heap, which `docs/development/lab.md` says.

## What the first large runs found

All on a 32-core machine that other work kept at a load average of 100 to 350, so take the CPU shares and not the times.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `steady.toml` collapsed with 6 of 32 cores in use | Linux shares CPU between sessions, and the whole run was one | Each process is a session of its own. The next run, of 25 s, got 13.6 cores and kept every promise |
| 7,769 of 10,000 members were not caught up after 39 s | Two thirds of a relay reader's time went on reading and checksumming one block index that was too large for its cache | Partitioned indexes (`relay-storage-engine.md`). Then none were late |
| Joiners took 5.7 cores, and a worker 5.8 GB | Shared folds were remembered by all the events held. Each joiner holds different new ones, waiting, so none ever matched, and the memo filled with private copies of the log | Waiting events are set aside while a pack is folded: 0.7 to 1.4 cores, 3.4 GB |
| Under lag, 15,000 chat subscriptions a second were replaced | Every relay looked guilty of withholding, so clients kept changing their primary, which made the lag worse | In the client's listening. About 1,000 a second remain |
| Reading the code for that: a gap of 60 ms in the log had each client ask every relay for 512 buckets of packs | The search for a returner was also the search for one late event | A client that was caught up asks by id, then for three buckets, and waits longer while gaps keep opening |
| JSON and hex took about 8% of a reader's time | Each envelope was parsed, and written out again to be hashed | Envelopes in our own layout are hashed where they lie, and a property test holds that to the full parser |
| Two relays outlived an interrupted run, in the test for just that on two cores | Their parent died between the fork and the call that ties them to it | The child then checks who its parent is |

**A wrong guess.** We blamed the first collapse on the 512-bucket search, because the relays' readers were at the top of
the profile. Counting frames by kind showed none of those searches in the next run, which differed in its share of CPU.
The count, not the profile, is what found the churn of subscriptions.

## What a simulated member costs

It is the wake, not the message. At 600 messages a second, a fifth of `steady.toml`'s, members still used 4 cores
against 5.3 to 8.3 at the full rate, and no function took more than 9% of it: a member that is woken finds all of its
state out of the cache. Letting a thread of many members sleep for a millisecond before it looks for more work saved
only 5% (3.93 cores against 4.16, side by side), with the same median. What would save more is waking each member less
often, which is the relay's `--batch-delay-ms`, and is paid for in latency.

A 50-second copy of Tidewater at full size had 15 to 24 cores here, and fell behind in every attempt. Its best
first second had a median of 33 ms and a p99 of 197 ms.

A smaller copy (4,000 online, 1,000 messages a second for 130 s, 350 raiders, 60 returners, the three liars) used about
10 cores and kept every promise in both of its runs, the second with the busiest honest relay killed for 15 s. Both
missed the limit of 250 ms: the p99 was 999 ms and 614 ms, with medians of 19 and 20 ms. The slowest stretch was the
20 s in which the returners came back.
