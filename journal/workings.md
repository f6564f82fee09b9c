# Workings of the client, the lab and the protocol

Detail that only someone who changes this code needs. It was moved here to keep the manual short.

## The client

### Processes and browsers

Only the process that holds a home's lock opens its databases (`runtime/owner.rs`). It runs one client for each community, which the app, stewards and commands share (`runtime/community/sharing.rs`).
Every `moot` gives its command line to that owner, which may be itself, over a Unix socket, and does the command's input and output (`moot/owner/`).
So a command uses `owner::caller`, and never the process's own streams, directory or variables. It awaits `caller::act` before a change that must not be made twice.

`web/` is built twice. `make page` gives the app that `moot` serves, which reaches the client by a WebSocket (`web/api/socket.ts`). `make web` gives the static site, where
`browser` runs in a worker that all tabs share (`web/api/worker.ts`, `web/site/`). Both speak the same API.

Only four parts of `runtime` have a version for each: `host/` (tasks and time), `driver/net/` (sockets), `files/platform/` (HTTP, disk space and pictures for [files](../docs/reference/files.md), whose bytes never reach `client`) and the store's files (`store/browser/`).
`web/site/service-worker.ts` serves the site offline, and takes [pushes](../docs/reference/notifications.md). All other code in `app` and below goes through those. `make lint-wasm` checks that.

### The parts of the client

`Core` holds only the member's identity, `Io` (time, randomness and output) and `Net`. `log/` owns the `Fold` and `keys/` the `Keys`, and a function takes only those of the three that it uses.
Any part can read what is `Lent` (`lent.rs`), and the compiler lets only the owning folder change it. A part that has found something out for another, such as
a key that it lacks, leaves a typed `Notice`, which is handed over before any other part runs.

A part that has work for another borrows it immutably, and returns typed events. `drive.rs` hands them over when its turn ends.

| From | To | Event |
| --- | --- | --- |
| `steward/`, `staff/`, a rescue or a succession | The signer, which stores and publishes | `Signed`, in `signing/pen.rs`. The fold has each event at once, since the next one names it |
| `staff/` | `steward/` | `Errand`, in `steward/errands.rs` |
| `history/` | The reader | `Paging`, in `chat/overlap.rs` |
| `moving/` | `replication/` | `Order`, in `replication/orders.rs` |

Two stores are called directly from a folder above: the log's stash by `sync/`, and the cache of pieces by `steward/`.

### Who is woken

`drive.rs` gives the parts their turns, always in the order of `Part` in `wake.rs`. A part takes its turn only if it is woken.

| What wakes a part | How to ask for it |
| --- | --- |
| A `Change` that concerns it. A fold wakes all parts, an OK for a message the outbox, and live chat none | `io.raise(change)` |
| An answer to a search that it began | Nothing |
| Its timer, which is cleared at the start of its turn | `io.due(time)`, or `io.due_lazily(time)` if the client need not wake for it |
| The turn of an earlier part whose state it reads | `Part::readers` |
| Any other part's turn, while it waits for something that raises no change | `io.look_again()` |

A test can call `audit_sleeping_parts`. The parts that sleep are then run too, and the test fails if one acts.

### One owner for each question

A fix should add a trigger or a reason to one of these, and not a module.

| Question | Owner |
| --- | --- |
| May I seal or sign now? | `sync/readiness.rs`, whose `SendPermit` is the only way to seal |
| May I end a term? | `signing/reread.rs`, whose `EndingPermit` is the only way to sign that |
| What does a staff command entail? | `signing/steps.rs` |
| Was queued work overtaken, and is it its turn? | `queue/judge.rs`, and `waits_its_turn` in `queue/mod.rs` |
| May I still publish what I signed earlier? | `review.rs`, over `signing/delayed.rs` |
| Is this post in doubt? | `chat/marked.rs` |
| Is it filtered? | `log/filters.rs` for a message by itself, and `chat/pace.rs` beside its author's others |
| Is a ban or a rotation hidden from me? | `sync/dig/` |
| Whose word does a newcomer take, and has she [verified](../docs/reference/checkpoints.md) it? | `sync/checkpoint/` |
| Which staff are flooding? | `sync/ledger.rs` |
| Was a key that I cannot open ever used? | `keys/doubt.rs` |
| How are many envelopes sent without holding up chat? | `post_copy` in `net/publish.rs`, for copies and for what the client makes itself. `replication/comparison/stride.rs` shows how to wait for room |
| Does this relay hold this event? | `replication/ensure.rs`, over `replication/holding.rs` |
| Have enough relays answered? | `net/found.rs` |
| Are these dates whole? | `verdict/`, by the evidence of `log/custody.rs` and `history/audit.rs` |
| What may this page or follower lack? | `api/gaps.rs`. The runtime keeps that in `community/gaps.rs`, and `session/history/doubt.rs` says whether an answer is whole |
| Have I waited long enough? | `net/search.rs`, and `net/patience.rs` for work that ends sooner |

[Client policy](../docs/reference/client-policy.md) describes what the parts do on the wire. The client's intervals and bounds are in `limits.rs`, and the pool's in `config.rs`.

### The path of one message, file by file

Paths start at a crate and leave out `src`, so `client/outbox/mod.rs` is `crates/client/src/outbox/mod.rs`. Those of the app start at `web/src`.

| | What happens | Where |
| --- | --- | --- |
| 1 | Ann presses send, and the app calls `send` on the local API | `web/chat/Composer.tsx`, `web/api/connection.ts` |
| 2 | The call becomes a command for her client. `moot send` and Rust bots come in at the last of these files | `app/answer/mod.rs`, `session/plan.rs`, `runtime/community/mod.rs` |
| 3 | The text goes into her **outbox** on disk, not yet sealed under any epoch | `client/client.rs`, `client/outbox/mod.rs`, `runtime/store/state_writer.rs` |
| 4 | Her client checks the [sender's duties](../docs/reference/protocol.md#duties-of-a-sender): most relays have lately shown their newest control events, and she has the current key. If not, she is told why it waits | `client/sync/readiness.rs`, `client/replication/witnesses.rs`, `client/keys/epochs.rs` |
| 5 | It signs the message, encrypts it under the epoch's chat key, and wraps it in an **envelope** with the channel's opaque address | `client/outbox/writer.rs`, `protocol/message.rs`, `protocol/publish.rs` |
| 6 | The envelope goes to all eight relays | `client/net/publish.rs`, `pool/publish.rs`, `runtime/driver/run.rs` |
| 7 | Each relay checks the Nostr signature, sends it to subscribers at once, and says OK once it is on disk | `relay/intake.rs`, `relay/feeds/log.rs`, `relay/shard/feeds/feed.rs`, `relay/writer.rs` |
| 8 | At three OKs Ann sees "saved" | `client/outbox/flights.rs`, `runtime/community/dispatch.rs` |
| 9 | Bo takes whole envelopes from one relay, his **primary**, and ids from the other seven. What the primary drops he fetches from one of those. Relays without feeds send everything whole | `pool/relay/receive.rs`, `pool/arrivals.rs`, `pool/wants.rs`, `pool/pacing.rs`, `pool/stock/mod.rs` |
| 10 | His client decrypts it, and checks Ann's signature, that she is on the roster, and that nothing restricts her | `client/chat/reader.rs`, `client/log/rules.rs`, `client/chat/restrictions.rs` |
| 11 | The post is stored, and then pushed to his screen | `runtime/store/message_writer.rs`, `app/seat/posts.rs`, `web/chat/feed.ts` |

A member who was away gets it from history instead: `session/history/mod.rs` decides what the disk may lack, and `client/history/page.rs` fetches that.

### The path of one ban, file by file

| | What happens | Where |
| --- | --- | --- |
| 1 | Meg, a moderator, bans Xan in the app or on the command line | `session/staff/removal.rs`, `runtime/community/removals.rs` |
| 2 | Her client queues the command on disk, and checks that her role allows it | `client/queue/mod.rs`, `client/signing/actions.rs` |
| 3 | It signs a **control event** that names her grant and the newest events that she holds, and publishes it until most relays have it | `client/staff/jobs/signing.rs`, `client/signing/pen.rs`, `protocol/control/event.rs`, `client/signing/mod.rs` |
| 4 | Every connected client fetches any of its past that it lacks, and **folds** it. It counts if it traces back to the owner, and no demotion of Meg raced it | `client/log/mod.rs`, `client/sync/catch_up/mod.rs`, `protocol/authority/insert.rs`, `protocol/authority/terms.rs` |
| 5 | Xan is off the roster, so nothing more that he posts is shown. He is **silenced**, but still holds the key | `protocol/authority/roster.rs`, `client/log/rules.rs` |
| 6 | The first **steward** in line decides to rotate: at once for a lone ban or one of former staff, or else for all the bans of 38 seconds together | `client/steward/presence.rs`, `client/steward/schedule.rs` |
| 7 | It reads most relays afresh, replaces the **cohorts** that Xan could open (about 40 wraps among 40,000 members), saves them, and then signs the rotation | `client/steward/rotation.rs`, `protocol/keys/plan.rs`, `protocol/keys/deal.rs` |
| 8 | Each member listens where its own wraps go, so it usually has them already. It opens the new epoch with no round trip | `client/keys/pieces.rs`, `client/keys/epochs.rs`, `protocol/keys/path.rs` |
| 9 | Unsaved messages are sealed again under the new key. Xan is **locked out**, and Meg is told so once seven relays hold the rotation | `client/outbox/flights.rs`, `client/replication/rotation_reach.rs` |

Had an admin demoted Meg at the same moment, every client would find the ban **void** in step 4, in whichever order the two arrived.
The audit log would then offer to issue it again (`session/audit/repair.rs`).

## The lab

### Running and profiling

It prints the promises, the figures and the CPU that each kind of process used, with the p99 last. The exit code is 0 if
every promise held, every limit was met and everything ran; 1 if not; and 2 if the scenario could not be played at all.
It leaves no processes or files behind, even when interrupted. `--keep DIR` keeps the records and the relays' data, and with `--trace` the frames of each member who shares nothing.
`--visitors` prints an invite and the owner's key, so that you can look into a running scenario with `moot app`.

    scripts/where_time_goes.py target/release/moot-lab scenarios/tidewater.toml report.json

That plays a scenario and prints two tables: how long each kind of wait took, and how many cores each kind of thread spent computing, in the kernel or waiting.

### How a run works

`run` only starts four other subcommands, which is why the same ones serve on many machines.

| Subcommand | How many | What it does |
| --- | --- | --- |
| `prepare` | one | Builds the history with real signatures, cohorts and packs, and imports it into a relay's folder |
| `relay` | one for each relay | Runs the unmodified `moot relay` on a copy of that folder, and inflicts its faults |
| `worker` | as many as the sockets need | Runs a share of the members, and reduces what they saw to a small record |
| `merge` | one | Judges the records and writes the report |

Nothing coordinates them. Each derives the whole **plan** from the scenario and the seed: who is online, what they
follow, every message, every ban, every reconnection. Each is told when the timed part starts. Members connect and catch
up in a **warm-up** before that. If more than 1% of them are late, the run does not pass; give it a longer `--warm-up`.

The sending schedule never waits for the system. Latency counts from the planned time, so a lab that falls behind makes
the figures worse, never better.

Only a step's `when` cannot be planned. The worker that sees it come true leaves a **cue** on the relays, at an address
of the run's own, and the others read it there.

### A community of any age

`prepare` and `serve` give ordinary clients an old community to join. Copy a scenario, set its `[history]`, and run:

    URLS=$(seq -s, -f 'ws://127.0.0.1:%g' 7100 7107)
    moot-lab prepare scenarios/old-harbour.toml --history past --relay-urls $URLS
    moot-lab serve   scenarios/old-harbour.toml --history past --data relays

Once its relays listen, `serve` prints a line of JSON with an invite, the address, and the keys of the owner and of a member. Each relay
gets a copy of `past/relay`, and `--only 5` starts no more than a quorum. `moot-lab run --history past` plays the scenario on the same past.

Each relay, and each member who shares nothing, gets a copy of that past: 2 GB and 230 MB at Old Harbour's age. So play it on XFS or btrfs, where copies share their blocks.

A past of 100,000 events or more has [checkpoints](../docs/reference/checkpoints.md) on, with an admin's offer that is four days old. `scenarios/faults/voucher-*.toml` have bad ones.

### What a member is

Every member is the real `Client` on the real driver, with a socket of its own to each relay. Latency, loss, bandwidth
and partitions are imposed at its end of those sockets. Toward a relay on loopback, each member has an IP address of its own,
from 127.64.0.0 up, and a lying front keeps that address toward the relay behind it. Toward another machine, members share their machine's.

**Unshared** members are 2% of those who run, at least 100, and at least 6 staff and 24 each of readers,
idlers, returners and joiners, divided among the classes of line. So are as many of each step's actors, subjects and senders. So is anyone who is crashed, and with `--share-nothing` so is everyone. Each has a thread and a
home of its own, checks every signature itself, and runs the app's own code for an open community: its roster, unread marks, follows and pages.
It does not keep other devices in step, and draws nothing. Times and memory are judged on them, and a message
counts as read only once their database has stored and announced it.

The others keep their state in memory, and share folds, signature checks, and parsed and opened envelopes within their process. Each still
reads every byte from its own sockets, and has its client watch the same channels for unread posts as the app would. They do not ask for edits in
channels that they have left. Stewards, and members who have catching up to do, are kept off the threads of other readers.

Everyone has read every channel up to when they were last online, and reads a followed one up to the moment of leaving it. They look for [the marks that a screen shows](marks-for-a-screen.md). Only a step's
`backlog` loads a page. `scenarios/bench/idle.toml` shows that both kinds of member move about the same bytes.

On one machine, `run` gives the active members workers of their own (`--readers`), and keeps the passive ones who share to a
quarter of the cores. Workers run at a lower priority than relays. That stands in for each having a machine of its own, and
it is why the passive adopt a rotation more slowly under "all members" than the unshared do. `--workers N` mixes them instead.

`client_memory_max_mb` is the greatest peak of heap memory of any unshared member: all that its client, driver, app and
WebSockets allocate, with 16 bytes for each block. The allocator notes whose each block is. It leaves out thread stacks,
the kernel's socket buffers, and SQLite's writers and page caches.

A member starts with the log up to the last epoch that it saw, and the keys that it would have: that epoch's with its cohorts, `online_fraction`
of the earlier ones, and for staff the request keys. Members who were last online together have the same earlier ones. It knows how far it has read, but has no stored messages or positions. A crash drops the client and its sockets without notice, and
keeps what it had committed to its store; killing a process in the middle of a write is left to the end-to-end tests.

### Where the scenario format leaves a choice

- Online staff count among the online and the active. Those who are banned or leave in the history are accounts beyond `members`,
  and wrote nothing. They are the ones admitted singly, and any further single admissions come before the first epoch.
- Each ban and leave of the history is an event of its own, and each two role changes promote a member and demote them again. Its first rotation
  is the owner's and the others are the admins' in turn, unless `past_rotations_by` says otherwise. It is in the present format, and has no tallies.
- An epoch of the history lasts ten minutes, or as long as it takes for leaves and single admissions to come no faster than one in 800 s.
- A pool is who was in it at the start, the members of its groups included. A step takes those of a pool who are fit
  for it at the time, and `count` prefers those in no group. A group is taken whole. Outside a partition's sides,
  `everyone-else` is everyone in no group. A member on no side reaches every relay.
- Actors take turns, and a `lump` is one command by one actor. Without `by`, the online staff act. Work for an actor who
  is offline is reported as not run. In `rotate`, each member of a group rotates, while a pool finds one to do it.
- A step without `at_s` starts with the one before it. `previous-step-saved` waits for all of that step's work.
  `rotation-half-published` lets the next rotation reach half of the relays, and fires at the first acknowledgement; the
  other half get it a second later, unless the step has crashed its signer, who is the `next-rotator`.
- `readmit` also approves the request. `channel` may be a number, 0 being the busiest. `channel-traffic` lasts `for_s`.
- A member who comes online joins the background load after 10 s, and one about to leave drops out of it 2 s before.
- `connections_per_client` is enforced at the member's end, since a relay on another machine would take a machine's members for one client.
  Limits that a scenario does not give are the relay's defaults, except that rates are not limited.
- One addition: `come-online` with `state = "old-disk"` restores the member's disk as it was at the start of the run.

### Other relays

moot-lab run FILE --relay-command 'some-relay --address {host} --port {port} --db {data}'
    moot-lab run FILE --relays ws://a:7000,ws://b:7000,...

With a command, the lab runs that program in place of `moot relay`, faults included. With URLs, it uses relays that are
already running, and reports their faults as not run. Either way it publishes the history as a client would, so lift
their rate limits. The lab cannot configure another program, so with a command it reports as not run each of the scenario's
`relay_limits` that differs from our relay's default. Use only relays of your own: this is a load test.

### On many machines

Copy `history` to them, or run the same command on each with the same `--until`. Workers read only `past.bin`,
`log.bin` and `keys.bin`, relays `past.bin` and `relay/` (and `messages.jsonl` if they `replay` or `impersonate`), and `merge` `past.bin` and `parcels.jsonl`.

A worker or relay that left no record is reported as not run. A relay also lists what it holds at the end, 8 bytes an
event, so that its acknowledgements can be checked; `--no-holdings` saves that. The report's `machines` has their number,
cores and processors, and the CPU and memory of the workers and of each relay.

The host of relay 0 tells the time over UDP at the relay's port. Each worker corrects its clock by it before the run, and
measures again when the load stops. `clock_error_ms` is twice the worst worker's bound, drift included, and so bounds
the error of any latency. Keep that machine up.

The reports in `results/` are those of `merge`, with the commit added, and `machines.load` from a reading of each machine's `/proc` every second.

### Relays that are clusters

A relay can be [several processes on Kafka](../docs/guides/cluster.md). Build `moot` with `--features kafka`, and start the brokers yourself. On one machine:

    scripts/with-brokers sh -c 'moot-lab run scenarios/village.toml --kafka $BROKERS --processes 2 --warm-up 60'

On many, join a relay's URLs with `+` in `--relays`, and host each process:

    moot-lab relay $RUN --index 3 --process 1 --kafka k1:9092,k2:9092,k3:9092 --listen 0.0.0.0:7447 --data /var/lib/relay

Each relay gets a new topic, so relays can share brokers. Its first process appends the history, and the others serve meanwhile. So start the workers only once every first process listens.
A member picks a process at random for each connection. A fault befalls all of a relay's processes, and the relay counts as holding only what they all hold.

### The simulator

Eleven real clients and 3, 5 or 8 in-memory relays run on a virtual clock, for one to two CPU-seconds a seed. The
owner founds the community. Then come 30 to 100 s of trouble: staff actions and races, joins and leaves, crashes onto the
same, an old or an empty disk, sleeps, wrong and jumping clocks, partitions that close or hang, and a minority of relays
that lie, crash or come back empty. About 70% of the relays serve [feeds](../docs/reference/feeds.md), and keep each `OK` back for as long as a client allows. The rest speak only NIP-01. `--insider` adds one altered client. Then all is healed, everyone speaks once more, and
one member fetches all the history. The same checker judges the whole run. A seed and a commit replay it frame for frame.

Those troubles are drawn independently. With `--compound` they coincide: the lying relays collude and stay in reach of both
sides of a partition, some relays are further away than others, and staff work, bursts of rotations and restarts happen during
a fault of the network, sometimes while everyone else is offline.

`--scarce` adds more to either kind, for the whole run and on none, some or all of the machines: relays that take as few as one
event a second, relays' lines from 2 Mbit/s, members' lines from 0.5 Mbit/s, and processors that take up to 5 ms for a frame. A stranger
also publishes volleys of junk at the addresses of recent events. The checker excuses none of it, except that the last fetch of history gets 60 s more if there is junk on a relay without feeds.

`--checkpoints` has the owner turn them on, two outsiders join and a member lose her disk. The seed makes the newest offer honest, false, by a voucher who is then removed, incomplete or spoiled.

`make test` runs 300 seeds of each kind, and 100 each with `--insider`, `--scarce` and `--checkpoints`. The journal has [what the simulator found](bugs-found-by-simulation.md)
and [what it missed](what-the-simulator-missed.md). A change to the client changes what a seed plays, so a seed that failed may later pass by chance. Give each failure a test of its situation.

### The lab's code

| In `crates/lab/src` | |
| --- | --- |
| `scenario` | The file format |
| `plan` | Everything that a run will do, from the seed |
| `history` | The community's past |
| `run` | The subcommands, apart from the worker |
| `worker` | The members |
| `simulate` | The simulator |
| `network`, `front`, `liar`, `outage`, `insider`, `strangers` | Faults and attacks |

The recorder, the checker and the report are a crate of their own, `crates/check`.

## Faults in the lab

### How the faults are made

Where the format leaves a choice, the lab takes the one that is harder on the product.

**Lies** are told by `moot-lab front`, which stands before an unmodified relay; a relay that never lies has nothing in
front of it. The relays of one fault pick the same events, by a hash of the id, so that none makes up for another and
asking again does not help. They lie in NIP-01 and in the [feeds extension](../docs/reference/feeds.md) alike:

- `delay` announces ids on time and holds the events, fetched or live, so that it looks like the best relay to ask.
  Its positions and the ends of its answers come on time too.
- `truncate-answers`, `freeze-view` and `old-view` hide an event's id along with the event, and still claim to have sent
  everything. When a frozen view thaws, what it hid is not offered. A feed is truncated only in its first answer after it resumes.
- `replay` sends each of its `per_s` events to every feed or subscription that it matches, as an id where ids were asked for.
  Four in five are control events.
- `reorder` gives every connection to every relay an order of its own. No position, end or sync overtakes an event that it covers.
- `corrupt-first` damages the content, the signature or the author. In NIP-01 it keeps the id. A record has no id, so there only a
  damaged signature keeps it.
- `repeat-acks` repeats `OK`, `END` and `SYNCED`. `drip` paces single records, even those that the relay sent together.
- `ack-and-discard` toward a group drops that share of what the group publishes, and hides it from the group in what
  others publish. `censor` follows an author's control events into the envelopes of whoever passes them on.
- `collude` makes everyone but the insider wait half a second. It has nothing more to share: any relay gives any reader
  all that it holds, and the check of secrecy assumes so.

`busiest-honest` is the relay without numbered lies that sent the most bytes in the five seconds before the fault.
`power-loss` is SIGKILL, which on one machine spares the page cache: only a real power cut tests the syncing.

**The network** is imposed at the member's end. Connecting takes two round trips, jitter is a uniform extra on the round
trip, and each packet of 1,448 bytes is lost or not by itself. A partition is silent: nothing moves, nothing is reset,
and what was in flight arrives after the heal.

`relay_line_mbit` is imposed by the kernel instead, because a relay finds its line's speed from TCP's acknowledgements. The run
moves into a network namespace of its own, with packets of 1,500 bytes and a queue of 2 s before each relay's line. That needs
`unshare`, iproute2 and a kernel that lets users make namespaces.

**Insiders** publish past an honest client that keeps them up to date. One whom no step brings online comes at the
start. `per_s` defaults to 1, but `bad-key-rotation` and `two-keys-one-epoch` to one in 30 s. Once demoted or removed,
staff sign from the last position in which they held their rank. `backdate`, `rejoin`, `send-with-old-keys` and
`false-summary` wait for that moment, since before it they would be no attack.

Every process counts what its faults really did, and a fault or insider that never got to act is reported as not run.

### The fault scenarios

`make faults` plays all of `scenarios/faults/`, each a community of 1,000 or more at 200 messages a second, and keeps
the reports in `target/faults/`. `make faults ONLY='staff-*'` plays some.

| Files | What they try |
| --- | --- |
| `ban-wave`, `demotion-races-ban`, `return-after-200-epochs` | The three failures that show only at scale |
| `relays-*`, `eight-liars`, `seven-relays-lost`, `strict-relays` | Relays that lie, crash, lose their disks or are gone |
| `member-*`, `removed-*`, `staff-*` | Attacks from inside |
| `partition-*`, `rotator-killed`, `no-staff-online`, `clients-*`, `wrong-clocks` | Accidents |
| `busy-stage`, `history-across-epochs` | Paging, within one second and across 200 epochs |

`scenarios/tidewater-relay-killed.toml` is Tidewater with the busiest honest relay killed at peak. It needs a whole machine.

### The overload scenarios

Each file in `scenarios/overload/` holds its own limits, so `moot-lab run` passes or fails it. Most fit eight cores.

| Files | What they try |
| --- | --- |
| `surge` | A burst of 20 s that the relays cannot carry |
| `surge-x2`, `surge-x5` | The same on lines that carry a half or a fifth of it |
| `surge-x2-untold`, `surge-x5-untold` | The same again, with the lines limited outside the relays |
| `shortage` | Half of the processors gone for 15 s of a ban wave. It needs twelve cores |
| `shortage-without-room` | The same with a third of Tidewater and not a quarter, which nearly fills the twelve |
| `stalls-*`, `demotion-at-peak` | Honest relays that stall beside liars, and a demotion among busy readers. They need ten cores |
| `siege` | Strangers on 100 addresses who download at the top priority |
| `gatecrash`, `trickle` | Raids on relays that limit rates |
| `stampede`, `rift` | A crowd that returns at once, and a partition with a small quorum |
| `rift-busy` | `rift` with more chat, and more members who change sides |
| `flood-control`, `flood-log` | A moderator who floods the control address, and is banned |
| `banned-admin` | What a banned admin's void events cost idle members and newcomers |
| `reconnects` | That the lab's fronts survive 18,000 members who keep reconnecting |
| `tidewater-paused`, `tidewater-rate-limited` | Tidewater with every relay stopped for 10 s, and on relays that take 15 events a second |
| `pardon-at-once` | A thousand pardons in 8 s, beside liars and a banned admin. It needs six cores |
| `new-device-on-a-thin-line` | New devices on 300 kbit/s, just before a ban |

## The checker

### The record

A model that wrote none of the product made the list and the first checker. Those who change the product have since kept it up to date.

`crates/lab/tests/doctored` and `crates/check/src/tests.rs` break each promise on purpose, and require the checker to
notice.

A recorder beside each client notes what it was asked, every frame that it sent and received, what it was told and what it
showed. The checker uses the protocol crate to decode and decrypt, and never to decide. It has its own literal reading of
the authority rules, and its own way of opening keys. Acknowledgements, sizes and the key of each message are read from the
frames, not from the client's word.

Tidewater has 240 million deliveries, so each process reduces its own. It knows every planned message from the seed, keeps
two bytes for each that it shows, and hands over histograms and every exception in full. The merge step decides which
exceptions are violations.

The recorder decrypts every message as it is sent, and so knows that one key opens all those that name it. The attack then
tries one ciphertext for each key, which stands for the rest.

### Checkpoints

The script says which vouchers lie, and a client's status says whose word it takes and until when. The [exceptions](../docs/security/promises.md#on-a-checkpoint) are in `judge/checkpoints.rs`.
Each of these is a case of `authority`:

- A newcomer's voucher must be in a warrant that no other had replaced 10 s before she started. Her status must say that her fold began from a checkpoint.
- With an honest one, her fold is asked about every account of the script, and compared with the rules. Edits that a checkpoint may leave out, such as timeouts, are compared only if they follow the base.
- Once she has verified, she names a voucher if and only if one has lied to her.

A spoiled checkpoint excuses her from `convergence` only while her sends are held. Nothing excuses history that is buried in junk, nor a readmitted reader after the usual 10 s.

### What is not judged, and where it is tested

Timeouts, slow mode, lockdown, invite limits, edits and reactions have tests of their own, but no scenario step produces
them. Nor does the checker judge that members outside a private channel cannot read it, unless they were put out of it.
Text keys are not part of `secrecy`. The checker does not judge whether a private channel's epoch is sendable, only
that it is current and that the removed cannot open it.

These are promised too, and the checker does not judge them:

- The [threat model's](../docs/security/threat-model.md#relays) bounds on the time that hostile relays and staff can cost, apart from the 10 s of `adoption`.
  `delivery` and `retrievable` ask whether a message comes, not when. `crates/lab/tests/hostile/patience.rs` holds one rotation and
  one live message to 10 s under thirteen plots.
- [Conditions 1, 2 and 5 for sending](../docs/reference/client-policy.md#sending), except through their effects on `no_stale_key` and `secrecy`.
- That keys are saved, and a quorum asked, before a rotation is signed; authors' deletions, announcement-only channels and resigning.
- The threat model's bounds on memory and on requests for keys, recovery from deletions on a relay, and that members cannot see each other's identities.
- Invites that withhold history, bans that purge, and a moderator's removal of a message.
- What [a client can rely on](../docs/reference/relay.md#what-a-client-can-rely-on) from our relay, other than that it keeps what it acknowledged, nor the timings of its feeds.
- That a newcomer is admitted while a steward is online. Only a scenario's limit on `join_p99_s` would notice.
- That precomputed cohorts get a rotation within ten minutes, that members keep them, and that too large a forest is dropped. Nor that a refill is complete.
  `crates/lab/tests/hostile` has tests of each. The simulator's communities are too small for cohorts to be precomputed.
- That a page of history says when it is incomplete, and that the app marks it: `retrievable` holds every page to be whole, whatever it says. `tests/hostile/outages.rs` and `web/tests` have those cases.
- That a change of relays leaves no history behind, and that a replayed request neither readmits nor removes anyone.
- That a readmitted account cannot read what was said in its absence, and that replays cannot bury a removal, except as `secrecy`, `adoption` and `silence` would show it.
- That keys stay in the app's process, that names, topics and reasons are hidden from those who only hold an invite, the number of wraps for a ban, and working on stock relays (`make test-nostr-rs-relay`).
- That a device which began [from a checkpoint](../docs/security/promises.md#on-a-checkpoint) ever verifies, refuses a demoted voucher whom the warrant still names, or is held by a spoiled checkpoint no longer than it must be.
  Until it verifies, its private epochs are not compared, nor its timeouts, removed posts, pins, calls and refusals from before the base.
- Whether a steward was right to sign an admission. `authority` asks only whether it had the rank.

### The figures, exactly

`figures` is over the members that share nothing, `figures_by_class` the same by network class, and `figures_all_members`
over everyone. `phases` has the median, the 90th and 99th percentile and the last case of each kind of wait, in milliseconds. Quantiles are by nearest rank, and histograms round up: by at most 1.7%, or 6.4% for senders, the series and
each step of `silence_p99_s`. What never happened is `"infinite"`. A limit on a figure of which the run had no case is not
run, and fails.

| Figure | From | To | Over |
| --- | --- | --- | --- |
| `send_to_read_*`, `quiet_channels_*`, `worst_*` | when send was due | when it is shown | each message and each other connected follower on its sender's side. Refused, lost or undecryptable is infinite, unless the scenario took the sender away within 10 s and it was not saved before the reader had gone |
| `first_send_p99_ms` | opening the client | when the median follower shows the message | each returner who sends at once (`then_send`), by the sender's class. These messages are in no other figure |
| `silence_p99_s` | the ban command | when a client has folded it. For a passive member who had it within 10 s, when it last showed any message without it | each ban event and connected client, but not a passive one that showed nothing meanwhile |
| `adoption_*` | when the rotation is saved | when a client holds its key, or a later one | each rotation and connected member |
| `lockout_*` | the ban command | the last sealing under an epoch that is not after it | each banned account. Isolated means no other ban or kick from 40 s before to 0.1 s after |
| `catch_up_*` | opening the client | when it can send and read | returners. The time includes those with only an identity |
| `join_p99_s` | opening the client | when it can send and read | newcomers |
| `backlog_p99_s` | asking for a channel's newest messages | when they are shown | those who `follow` with a `backlog` |
| `cold_start_p99_bytes` | opening the client | when it can send and read | those who start with an empty disk |
| `drain_s` | the start of the overload | when 95% of what was due in it has been shown | each such message and follower |
| `recovery_s` | the end of the overload | the first of three windows of 5 s in a row whose p99 is within `recovered_p99_ms` | all members |
| `converge_after_heal_s` | the heal | when a client has the rotations, grants and removals from before it, and can send | the slowest client |

Bytes are those of the WebSocket messages, text or binary, and of pings and pongs received. `download_amplification_max` is the worst reader's chat envelopes, positions and lists of
ids, over one envelope for each message that it showed; it leaves out readers of fewer than 100 messages, unless all are.
`first_copy_share` is the bytes that brought a member a chat envelope for the first time during `drain_s`, over what the relays' lines carry in that time.
`overload_factor` is one such copy for each delivery that was due in the overload, over what the lines carry during it.
`idle_bytes_per_client_s` is the mean both ways over passive members who were there from the start. `epochs_max` counts every
rotation published in the run, losers too, except an insider's that are void and that no honest client adopted. `series` has each second's p50, p99, deliveries and rotations.

## The tests

### The suites

| Suite | Where | What it plays | Clock |
| --- | --- | --- | --- |
| Crates' own | `crates/*/src`, `crates/*/tests` | Units, the protocol's vectors, and the fold, the pool and the relay against naive models | Mostly virtual |
| Hostile | `crates/lab/tests/hostile` | Real clients against lying relays and altered clients, one situation to a test | Virtual |
| [Simulator](../crates/lab/README.md#the-simulator) | `crates/lab/src/simulate` | Random faults from a seed, judged by [the checker](../crates/check/README.md) | Virtual |
| End to end | `crates/moot/tests/e2e` | The `moot` command on real relays: ours, nostr-relay-builder and, in `make test-nostr-rs-relay`, a pinned nostr-rs-relay | Real |
| [Cluster](../docs/guides/cluster.md) | `crates/relay/tests/relay/cluster` | Three relay processes on three Kafka brokers, under kills and a log that is rolled back. `make test-cluster` runs it | Real |
| App | `web/tests` | Chromium on the real app | Real |
| Site | `web/tests/site` | The client in Chromium and Firefox, on real relays, beside native members. `make test-wasm` checks the vectors in WebAssembly | Real |
| [Black box](../blackbox/README.md) | `blackbox` | Real processes behind a lying proxy, sharing no code with the product | Real |

Prefer a virtual clock: such a test does the same in every run.

The app's tests run twice: on `moot app`, and with each member's client in the browser (`test-site`). Those marked `NATIVE` are about the port, token or files of `moot app`, and run once.

### Particular tests

`hostile::wholeness` plays seeded wipes, restores, moves and lies. It checks that a whole read has every saved post, and that a healthy community reads as whole.

`hostile::ageing` and the runtime's `store::tests` count the look-ups, bytes and pages of a start, a rotation, a rest, a page and a name at two ages, and fail if they grow.
`hostile::waking` counts the parts of the client that an input [wakes](#who-is-woken), and `crates/client/tests/layers.rs` checks its imports.

With `RESUME=1`, every restarted member of a hostile test keeps her stored positions and unread marks. A few tests that count the requests of a fresh start then fail. With `TRACE=N` and `--nocapture`, a hostile test prints every record that member N sends and is sent. `hostile::costs` prints and bounds the bytes, requests and signature checks of a join, a reconnection, an idle minute and the like. `hostile::chat_costs` does so for the checks and allocations of a delivery and a send.

`QUEUE_SEEDS=A..B` plays other seeds of `hostile::queue_at_random`, which gives random work on two devices under kills, copies and wrong clocks.
`MOVE_SEED=N` plays another seed of `e2e::moved_at_random`, which moves every kind of content under faults.
`READ_SEEDS=A..B` plays others of `e2e::read_at_random`, which checks every kind of read under faults. `READ_PROGRAM` names another `moot` for its reader, and `READ_UPGRADED_FROM` one that the reader upgrades from.

## Reasons for the protocol's rules

By section of [the protocol](../docs/reference/protocol.md), with a few habits of our own client.

### Encoding

- Three labels keep earlier names: `"door"` and `"door-seal"` belong to the request key, and `"parcel"` to payloads. A label is an input to a hash, so a new spelling would change the keys derived with it.

### Extensions

- Until the switch nobody uses the new formats: earlier programs cannot read those, and take the switch for an action of a [later version](../docs/reference/protocol.md#later-versions).

### Authority

- Ids can be ground, so they break only ties in which either result is safe.

### Successions

- The genesis wraps the founder's secret, so that an heir can open the earlier epochs though no staff are left.
- By the three rules of the line, a thief's events fall with all that acts under his grants, other staff's stand even if they cite his, and nothing is sent until a rotation follows.

### Private channels

- Rule 4 does not shield from one's own kick from a channel, so that staff can leave.

### Dealt rotations

- A dealt rotation needs only the rotate permission, since its signer learns no key.
- A member may deal after another's deal. So members mend one another's rubbish, and those missing links.
- A member may deal after a rotation fell with a term. So those whom a void key left out learn its address.

### Cohorts

- A rotation's secrets derive from its signer's key. So a signer can always reopen their own epochs, and the genesis needs no cohorts at all.

### Pieces

- Ours put all the new cohorts under a route in one piece if they fit; if not, those above the next depth of route, and the rest likewise. At the top "fit" means 6,000 bytes, unless the roster has at most 1,000 members.
- Pieces are saved before the rotation is signed, so a connected member usually has them when it arrives.

### The header

- The commitment means that everyone who opens an epoch holds the same key. The proof means that the secret was made for this signer and scope, so that a copy of another rotation's header opens nothing.

### Making an epoch

- Rules 3 and 4 say that everyone who knows the cohort is entitled to the new key. Rule 1 is there because an epoch's secret is also delivered to members who are not below it.
- A cohort that cannot be fetched is not reused, so a rotation is always possible: at worst it makes every cohort anew.
- A rotation links to earlier text keys. That is usually one link. It also takes in rival epochs, and mends the chain after a rotator who broke it or lacked the keys.

### The request key

- A renewal needs no rotation of its own. Rule 8 calls for a rotation after each ended term, so that one carries it.

### Envelopes

- Readers need not check the Nostr signature, because what counts is signed inside.
- Nobody shares these keys, so NIP-09 lets nobody delete another's.

### Links and requests

- The earlier checksum of links is only read, since it would let in programs from before attestations.
- Other requests are sealed to the first request key, so that a steward who lacks the asker's newest rotation can read them.

### Attestations

- A private channel's members all attest on opening an epoch. So an attestation does not show who has written there.

### Write keys

- A sender counts only early acknowledgements once its epoch is replaced. It sealed within 8 s of a sync, so those were in time.

### Comparing relays

- A relay that is slow, makes trouble, or keeps ending pages far sooner than a source needs is put in a comparison of its own, so that it holds up no other.
- A mark is published last, and on that relay alone. So a wiped disk has no mark, a backup has only marks that were true of it, and a comparison that was interrupted leaves none.

### Tallies

- A tally's address includes its length. So a reader of old history can bound the dates that it asks for.
- A tally has the date of its end, so it expires after all that it covers.

### Changing relays

- The owner follows a new list once half of the old relays have stored it, so that no majority of them can go on without it.
- The filling waits for a majority of the old relays, for those could go on saving bans without her.
- A former relay closes 8 s after it has shown the edit, since from then on no sender counts its acknowledgements.
- A receipt is signed with a tweaked key, so relays cannot tell whose it is.
- A private channel is rotated after a change of relays, so a loan shows her nothing later.
- A deleted or empty channel needs a receipt, since it can be restored and its members added again.
- So does one whose making is void, since it can be issued again.

### Messages

- Slow mode allows a second post within 3 s, since two devices can race.
