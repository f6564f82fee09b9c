# Answering the relay's queries from memory

## The problem

The relay's own benchmark guessed at the queries that clients make, and guessed wrong. With real clients its reader threads
spent about 600 µs on a query, and every connection makes half a dozen as it opens. They are of three kinds:

- "The newest events by these staff at the control address." If those staff rarely write, that walks the whole address.
  Thousands of clients ask it in the same words.
- Listings of up to 256 addresses, nearly all of them empty: a seek each, to find nothing.
- Fetches by short id of events that arrived a moment ago.

## What was built

Three structures in `crates/relay/src/memory`. When they suffice, the shard answers at once, with no trip to a reader.

- **Answers** are remembered by filter. Dropping one whenever its address has an event would lose it 15 times a second in
  a ban wave. But a new match must touch *every* condition of a filter, so an answer stands while any one condition is
  untouched. A cheap one-off question cannot evict a dear, popular one until many have tried.
- The **horizon** is a Bloom filter whose cells hold dates. It rules out both "this tag was never used" and "nothing since
  then". The engine's own filters serve only whole keys, not ranges. It is rebuilt in the background at each start, and
  rules nothing out until that is done.
- The last 24 MB of **recent** events are kept by short id.

We played Tidewater's control history to 1,600 members for 20 s. Each relay got about 14,000 queries, and now answers 87%
of them from memory. One relay's reader threads took 8.2 s of CPU before (one run), and 0.49 and 0.40 s after. The machine was
overloaded throughout, and the run before the change failed: 111 members had not caught up when it began.

Commits were spaced out in the same change, to 20 ms apart unless one client is publishing in lockstep. They had been 10 ms
apart only once they held two events, so at a few hundred events a second most were not spaced at all.

## What was not taken

- Looking up by author when the authors rarely write. The author index does not hold an event's tags, so each candidate
  would be loaded, and a steward's are 60 KB key pieces. This was reasoned, not built.
- Making each turn of a shard last at least 1 ms, to save wake-ups, which were 13% of the profile. Side by side at half of
  Tidewater's load it used 0.66 and 0.60 cores against 0.64 and 0.57, and had the worse p99 both times.

## Bugs

The fuzzer now asks the same questions again after each burst of events, and after a restart, so that a stale answer fails
it. Two races were found by reading the change before it landed, and no test reproduces them. An event replaced within its own commit
was forgotten while still pending, so a query in between could remember it for good. And the repeat of an event whose first
commit had failed could be stored without invalidating anything.
