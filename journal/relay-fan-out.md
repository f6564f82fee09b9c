# How the relay fans out

## The problem

At Tidewater's peak one relay holds 13,000 connections and 40,000 subscriptions. Each second it takes 3,000 events and
sends about 160,000 in full and 640,000 as short ids. The aim was one core for that, so that eight relays and their clients
fit on one machine. A write to a socket costs 6 to 10 µs here and a signature check about 38, so the budget is spent on
those two before any of our own code runs. The stock relays offer each event to every connection, which is why they fall
to a few thousand deliveries a second when readers follow different tags.

## Tasks or event loops, and which WebSocket library

`experiments/relay` in commit 80cbd3e sends 650-byte events from one thread in four ways: through a task and a channel for
each connection with each of three libraries, or by appending frames to plain buffers and writing those. These are
nanoseconds of that thread's CPU for each frame, in three rounds on a busy machine.

| | 200 connections, 6 frames a write | 2,600 connections, 1 frame a write |
| --- | --- | --- |
| Plain buffers, with tungstenite's frame headers | 1,648, 1,069, 1,020 | 6,793, 6,072, 7,695 |
| tokio-tungstenite | 2,184, 2,494, 1,320 | 9,487, 11,206, 7,741 |
| tokio-websockets | 2,109, 2,021, 1,181 | 11,899, 10,358, 9,568 |
| fastwebsockets | 1,792, 2,100, 1,328 | 9,987, 9,114, 8,614 |

The libraries are within noise of each other. Plain buffers won every round, by about a third at the median. But six frames
to a write is worth a factor of five whichever is used, so the design is about writing less often. The relay is a few
threads, each with a mio loop that owns its connections and their subscriptions. tungstenite decodes what comes in and
makes the headers of what goes out; it was the one of the three that works on plain buffers, with no runtime.

## What follows from that

- **Write at once to a quiet connection, and every 10 ms to a busy one.** A lone message waits for nothing. At Tidewater's
  load, 800,000 deliveries a second take about 55,000 writes, most of them single control events to idle members.
- **A short id costs an append.** A subscription's first id sets a deadline on an 8 ms grid; the rest wake nothing.
- **Deliver before the commit.** The sync is then off the path from sender to reader, so commits can be 20 ms apart. Until
  an event is on disk it stays in a map that queries look at first. Without that map, the test that fetches each announced
  id at once fails.
- **Queries run on other threads, 128 KB at a time,** and only when the last slice has left. A catch-up can neither block
  the loop on the disk nor get its reader dropped.
- **Live events wait for their own subscription's EOSE.** Otherwise an old event that is published during a page would look
  like the page's oldest, and the client would skip everything in between.
- **An idle connection holds no buffers.** tungstenite's read buffer never shrinks, so the decoder is dropped whenever the
  byte count proves it empty.

## What the profile showed

All with `make bench-relay ARGS='--relays moot --workloads tidewater'` and `perf record`, on a shared machine.

1. The first version took 1.3 to 1.8 cores with two threads. The hottest function was not the signature check but the
   filter check, at 6.6%: thousands of subscriptions each had their own copy of the same kinds and authors, and each copy was
   a cache miss. Filters under one term that differ only in their dates are now checked once, and it left the profile.
2. Queries took 28%, part of it in a tree that held the best results so far. Each index walk is already sorted, so they are
   now merged. Queries still take 26%, nearly all inside the engine's skip list. The benchmark asks for 75,000 stored
   results a second, which was a guess: [real clients ask differently](relay-queries-from-memory.md).
3. With one thread the p99 was 1.4 s. Each turn read for 5 ms and then wrote for 20 or more, so reading fell behind. A turn
   may now read for twice as long as the last one wrote, which also puts more into each write.

The same load now takes 1.0 to 1.2 cores. About 35% is the kernel's TCP, 12% signatures, 26% queries and 13% storing. Some
of the gain may be the machine's: when it is loaded, turns are longer and writes fewer.

A newer libsecp256k1 checked a signature in 36.5 µs against 38.2, and building for x86-64-v3 gained nothing. Neither was
taken.

## The target that is missed

A million deliveries a second to 1,000 readers over 100 tags is met if each reader follows ten tags, as Tidewater's do. If
each follows one, an event has only ten readers, and the target means 100,000 events a second. Their signatures alone would
take 3.8 of the 4 cores. That needs batch verification, which libsecp256k1 does not offer.
[The recorded runs](runs/relay.md) have the figures for both.

## Can the tests fail?

The fuzzers passed on their first run, which proves little. So three bugs were put in: a scan that stops early, an `until`
that excludes its own second for live events, and queries that ignore uncommitted events. Each failed the test meant for it.
