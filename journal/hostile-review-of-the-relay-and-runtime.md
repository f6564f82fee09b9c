# A hostile review of the relay and the runtime

An independent review read the source of the relay and of the runtime (but for the audit log's wording), and the parts of fjall
that the relay leans on. It held them to [what a client can rely on](../docs/reference/relay.md#what-a-client-can-rely-on), and looked for lost data,
wrong answers, panics and ways for one connection to stall the rest. It found no panic, and no way to lose an acknowledged
event. Each fixed finding but one was shown by a failing test:

    cargo test -p folkmoot-relay --lib --test relay
    cargo test -p folkmoot-runtime --test home
    cargo test --release -p moot-lab --test hostile --test races --test doctored

Times are from test builds on an overloaded machine, so only their ratios mean anything.

## Fixed in the relay

### Delivery did wait for the disk

For every event a shard asked the store whether it was a duplicate. That rarely reads a file, but it always takes the engine's
lock on its list of tables. The engine holds that lock through several syncs at the end of each flush and compaction, and while
it deletes old files. So whenever a sync was slow, every shard stood still. With the lock held, the test's relay said nothing
for the 60 s that the test waits.

| Option | Why not |
| --- | --- |
| Deliver first, and let the writer find duplicates | Replaying old or deleted events would send them to every subscriber |
| Have a reader thread ask the store | It waits for the same lock, and delivery with it |
| Deliver after the commit | Every event would pay for a sync |
| **A Bloom filter of dates by id; the doubtful wait for the writer** | Chosen: 8 MB, and being doubted costs one commit |

None of the others was built. Replaceable events and those dated before the relay started are now delivered only once synced,
and a duplicate is answered by the writer, so up to a commit later.

**This may be the [unexplained stall](carrying-tidewater.md#what-it-was), but that was not shown.** In its favour: eight relays with the
same events flush and compact in the same second, there on one disk, and compactions grow with the store. Against it: nobody
measured how long a sync took in that run. Two things would have prolonged it:

- Each query that reached the store looked through every event awaiting the disk, under a lock that shards need for each event.
  It now looks only within its dates, and lets go every 256. This is the one fix that is from reading alone.
- Memory holds 12 s of events. A reader that is later than that, or asks for one id that the relay lacks, sends its whole fetch
  to the store. This is unchanged.

### The engine's one worker could block for ever

Each commit to a full memtable queues a request to seal it, on a queue of 1,000. To seal one, the worker puts a message on that
same queue, and waits for room. After a compaction that outlasted 1,000 commits (20 s under load) it therefore waited for
itself. Nothing failed: events were still acknowledged, but never flushed, so memory and the journal grew without limit.

The first test passed on the old code, because the worker escapes if no commit slips in between. With events signed beforehand
it failed five times of five. A second worker would avoid it, but [spins](relay-storage-engine.md#what-went-wrong). The writer now
seals a memtable that the worker has not got to. That uses two calls which fjall exports but does not document.

### The quota counted an event twice

Between its commit and its release, an event was both stored and pending, so one that just fitted could be refused. Reading
missed this, and the quota's own test found it, once, on an overloaded machine. The two figures now change under one lock.

### One client could hold up the rest

| What it did | Before | Now |
| --- | --- | --- |
| Opened 32 filters of 1,900 values, and published an event with 1,900 tags. Each filter was checked once for each shared tag | 1.76 s an event, against 3.9 ms with no filters, and the default allows 200 a second | Checked once, by the shorter list |
| Sent a filter of 32,000 values twice. The copies were compared once for each value | 556 ms, against 31 ms for the first | Compared by a hash |
| Published events of 2,000 tags, each an index entry for the one writer | The rate counted events alone: 400,000 entries a second | Every 32 entries count as another event |
| Opened sockets and said nothing. Only WebSockets were counted, so one address could take every descriptor | No limit | 64 more than its limit of WebSockets |

## Fixed in the runtime and the client

- **Moving relays while offline left the history behind.** Old relays that are out of reach are dropped without being copied,
  and to a client that has just opened they all are. It now catches up first, as the edit had to anyway. A move that was
  given again while no new relay was in reach also dropped the old ones uncopied, and now waits for one.
- **A passphrase could be undone.** Changing the profile read and rewrote the file with no lock, so another process that set a
  name at that moment put the unprotected key back.
- **An applicant who dated a request far ahead could not be declined.** Declining now covers the date of the request at the
  desk. Refusing such dates would shut out newcomers with wrong clocks, who ask before any relay has told them the time.

## The checker

**The 12 infinite pairs of `relays-lose-power` were the checker's.** All 17 over all members were of one sender, who queued
messages during the outage. The scenario took it offline at 14.7 s, just after the relays came back, until 25.9 s. It saved
them at 33.6 s, and those readers had left or stopped following between 20.0 and 32.5 s. The checker already left out such a
sender's unsaved messages, but counted the saved ones as lost. It now leaves out a pair only if the scenario took the sender away
within 10 s *and* the message was saved after the reader had gone. No promise is judged differently.

Two written plots in `races.rs` catch the breaks that [random seeds missed](checking-the-promises.md#can-it-fail). Of their 40 seeds each:

| Break | Seeds that fail `no_stale_key` |
| --- | --- |
| None | 0 |
| Forget the third sending condition | 40 |
| A send quorum of one relay | 40 |
| One fresh relay is enough, if a quorum is connected | 32 (2 when the plot sent later, after most hung connections had been dropped) |

## Why `every-step.toml` sometimes failed

Three causes. The first two are the client's, and each has a plot in `races.rs` that failed on 40 of 40 seeds.

- **A client that started just after the addresses had moved lost messages.** It listened only at the new ones, while a sender
  who had not yet heard of the rotation still used the old. It now listens for 30 s at those left in the last 300 s. Always
  listening at the last one would have let a flooder who was shed long ago reach every client that starts.
- **A pause of 5 s ended a fetch of history**, as "the start of the channel, and no relay answered". On a starved machine that
  was routine. A page that no relay answers is now searched for up to four times.
- **The checker took the newest 20 messages by when they were due.** One that was held through a partition is sealed later, and
  takes the place of one that was due after it, as dumps of six runs showed. Ordering by the time of sealing was
  not enough, and failed 5 of 9 runs that were three to a core, because about one message in seven is dated 0.5 s or more ahead, and a page ends at
  a whole second. It now orders by each message's own date, held to within 2 s of its sealing. As many messages are owed as before.
  Six of six runs then passed, three to a core.

## Open

This is how things stood then. The [known issues](../README.md#known-issues) are the bugs that are open now, and the [threat model](../docs/security/threat-model.md) has the limits that remain.

The first and third were seen, and the rest are from reading. Those on filters, on merging and on `--mirror` have since been
fixed: see [the stalls](bugs/relay-stalls.md) and [the mirror](bugs/mirror-never-ends.md).

- With the machine's load over 100 and the lab at the lowest priority, `relays-restored-from-backup` kept every promise but
  missed its p99 (2,163 ms against 1,000), and `relays-lose-power` had a p99 of 11.7 s and 4 infinite pairs. Starvation is the
  likely cause of both, and was not confirmed.
- A page of history counts envelopes, so a message that was sealed twice takes two places, and the page may hold fewer messages
  than were asked for. The checker makes no excuse for this.
- The sender in `relays-lose-power` took 7.3 s to catch up on its return. The cause is not known.
- An event still costs a shard one check for each filter that names one of its terms, and adding or removing a filter walks the
  others under each of its terms. One address may have 500,000 filters.
- A scan merges its results after each term without charging for that, so a reconciliation over many busy tags can hold a
  reader thread for far longer than a slice.
- A flood of events dated ahead, or millions of deletions, makes all events doubtful, and so delays delivery by a commit. The
  relay reads every deleted id when it starts.
- A hostile relay can keep `--mirror` busy for ever, and the relay does not listen until that ends.
- `messages.db` is not synced, so after a power cut serials can be given out again, and a bot that kept one may skip posts. That is [now fixed](bugs/bot-skips-after-a-power-cut.md).
- Past 64 MB waiting for the disk the archive drops messages without saying so, and a fetch of history still reports success.
- A message of over 64 KB that comes in exactly two fragments can make the client discard up to four bytes of the next, and so
  lose that connection.
