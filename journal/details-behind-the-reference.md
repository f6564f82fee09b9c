# Details behind the reference

The guides and the references had grown to 155 KB, much of it workings and corner cases that a user need not know. They keep the commands, calls, flags and limits. The rest is here.

## The command line

An incomplete answer exits with 4, and with `--json` it is `{"incomplete": [REASON...], "partial": ANSWER}` in place of the
usual `ANSWER`. A list of members, channels, roles, invites and so on is incomplete if too few relays could be read, if most have lost their data and no staff have refilled them, or if you lack the
current key. So is `channels` while a public channel's name is under a key that has not arrived. `read` and `search` are also incomplete if so many relays did not answer that a saved message could be on those
alone (3, or a majority of fewer than five, also of an earlier list until the channel has been tallied), if you cannot open a rotation from that time and a member says that it was used, if a relay holds more junk than can be read through, if they reach a time that the relays [may have lost](../docs/reference/client-policy.md#whether-a-date-is-whole) and the owner has not accepted, if slow relays or a missing key leave it unknown whether old messages have been edited or deleted, or if there is more
than they show and you gave no `--limit`. A relay has 4 s to connect, and 8 s to answer after most have. If fewer relays did not answer, `read` names them and exits with 0: a saved message is then missing
only if the other relays that saved it have lost or hidden it. On a device that has not caught up, `read` of a channel that it has not heard of, and
`recover`, exit with 4 and say that the answer is not known yet. `read --follow` prints
`{"incomplete": [REASON...]}` on a line of its own, and goes on. `status` exits with 0 and reports `caught_up`, since that is its
question. Messages under keys that you were never meant to have are counted in a note, and do not make an answer incomplete.
A key that you are entitled to, and that neither the relays nor a steward have supplied, does.

A member is a name, `name#1a2b3c4d` with the start of their key, or a key. Case, a leading `@`, invisible characters and the spelling of an accent make no difference. A name that fits two people
is refused, with both listed. An account has another key in each community, so one that has never been here is refused, except by `ban` and `grant`, which warn. Each account goes by every name that it has shown on this device, so a name that has changed hands is refused too.
Before a staff command acts on a name alone, it reads your channels to see who else has posted under it. If there are more than 16 of them or over 1,000 posts in one, or they cannot be read in full within 15 s, as while you are offline or three relays are, it asks for `name#1a2b3c4d` instead. That always works, under whatever name, and can be queued. A first `dm` checks a name too, and reads on through all channels for 15 s more, or for a longer `--timeout`.
The name of a channel, a role or a community is refused too if another has had it in your time, unless it is back with the channel that had it first and the others are public. Add the start of the id then, as the error shows. Messages, invites and log entries go by the start of their ids. A length of time is `90s`,
`10m` or `7d`; a moment is how long ago, `2027-01-31T18:00`, or a Unix time in seconds. A time of day without its date is refused there, as are a small bare number other than 0, a local time that a change of the clocks skips or repeats, and anything over a year ahead.
"Now" is taken from the relays if this device's clock is wrong, so `kick`, `ban` and `undo` refuse a moment such as `20m` while too few relays are in reach.

`read` marks a message *date unverified* if it claims to be from before something that now keeps its author from posting it: a kick, a ban,
a demotion, a timeout, a lockdown or an announcement-only channel.
A post whose last edit is such a message has the mark too. If its author was removed and you had the post before, it keeps its earlier text.
They keep their old keys, so they could have written it later and backdated it. Whatever is dated after the removal is
never shown, and `ban --purge` hides the rest too. `--follow` prints a marked message that it missed while it was cut off, unless its author has been removed.
A message that is [in doubt](../docs/reference/protocol.md#messages) has the remark *over slow mode*, *author may have been silenced* or *author not yet checked*, and in JSON a `mark`.
One that a [filter](../docs/reference/filters.md) has caught says which, and has its text only in JSON.
When a message that `--follow` has printed is edited, deleted or reacted to, or loses such a remark, it prints a line that starts with `changed:`, and has the text only if that was edited. After its output has stalled, such a line may be repeated.
It says so on standard error when a member [floods the channel with junk](../docs/security/threat-model.md#junk), and names whoever has signed any.

A ban silences at once, and the account is locked out by the next rotation. If no steward is online, the command
rotates. A steward rotates at once after a lone ban, and gathers those that follow into one rotation every 38 s. `--now`
does not wait for that, and nor does the removal of anyone who has held a rank. If that is queued, so is its rotation. After any queued kick or ban, your own messages wait for a new key, which your device makes if you may. The command says which happened. It says that the account can read nothing new (`locked_out`) only
once enough relays have confirmed the rotation: 7 of 8, or all of an odd number. Otherwise it says how many have (`rotated`, `confirmed_by`).
A removal also stops the account's private channels until their own staff have changed their keys, or a member writes there while any steward is online. Staff outside a private channel see it as `private-ID`, and cannot set its name, topic or category. It and `rotate` list those that you manage and cannot mend yourself (`stopped_channels`), and `channels` marks them (`key_notice`).

A kick or a ban revokes every invite that the account made. The invite that it came by is revoked if you add `--revoke-invites`,
or if you chose the accounts by time or by invite and did not add `--keep-invites`. A queued command also revokes the one that it has come by since. While a member's ban stands, newcomers by every invite from before it need approval,
since any of them may be the same person under a new name. Give others a new link, or spare them that with `--keep-invites` or `reopen`. An invite with no limit on its uses is
public, so a ban leaves it open, and says so.

What you give while offline is queued, and checked against the relays before it goes out. It is *held* if it could overrule something that this device had not seen: you edited the same post, reacted the other way, unblocked the
same member or asked for the opposite on another device, you left meanwhile, or staff decided the matter. So is a staff action that your role no longer allows. Clocks play no part.
Every command then warns, and `moot outbox` says why. `--resume ID` does it all the same, `--resume` alone does all that is held, and `--cancel ID` drops it. A staff action that has been done already just ends.

A kick, ban or demotion gives way only to someone who ranks at least as high as you, so its target cannot hold it up, and the others that it names are still removed.
A command that reaches the relays stays until what was queued is signed, for up to `--timeout`, and warns if some is left. It also stays for as long as a queued upload moves.
A queued timeout, lockdown or announcement-only setting runs from when it is signed, but hides nothing that was said before the relays took it.

**A home that was copied, moved or restored** [holds](../docs/reference/cli.md#queued-and-held-work) all its queued work, since that may have been done or cancelled after the copy was made.
A request that has gone out still stands. The copy is noticed by
the inode and change time of a file named `origin-…`, so moving the home to another disk has the same effect. Giving its files another owner or mode does not. A snapshot that is rolled back is not noticed,
so the relays are told of whatever is cancelled or refused, and are asked before work from an earlier run is done.

**On a disk that is full or has stalled**, answers go only as far as the disk has got, and are reported as incomplete. Work that was cancelled or refused counts as queued until the disk has that.

**[A damaged file](../docs/reference/storage.md#damage)** that cannot be mended is named in the error, with the way out. It does not stop the home's other communities, and `moot communities` lists its own as "(cannot be read)".

Only a private channel's members know where it is. They copy it, and lend the owner what she needs to check that, which does not let her read it. Their apps and followers do so unasked, and `moot relays copy` does it on request. If none of them is online,

## The local API

| Check | What it stops | Refusal |
| --- | --- | --- |
| The server listens on 127.0.0.1 and ::1 only | other computers | |
| `Host` is `127.0.0.1`, `localhost`, `folkmoot.localhost` or the name in `link`, with the port | a site that points its own name at loopback | HTTP 403 |
| `Origin`, if there is one, is that same host or the one in `link` | any other web page, including one on another local port | HTTP 403 |
| The first frame has the token | other programs and other users of this computer | close code 4401 |

The token is new at each start. It is never in a cookie, which a browser would send to every port, nor on a command line.
Whoever has it can act as you until the app stops, so give a bot its own `--home`. They cannot get your key with it, nor change a
passphrase that they do not know.

The web app is at `http://folkmoot.localhost:PORT` at every start. `link` leads to a launcher page, which first makes sure that
nobody has left a service worker or a cached page at that origin, and then signs in that one tab. Another tab needs the link again.
[The journal](a-squatter-on-the-apps-port.md) has the attacks that this stops.

## The relay

One IP address (a /64 in IPv6) cannot take the relay's time, memory or [disk](../docs/reference/passes.md#one-rule) from the others. `--connections-per-client 0` switches off all of this but the turns at reading and at the disk.

- **Publishing.** With the defaults an address may publish 1,600 events a second, and 8,000 at once. Reconnecting brings no more. An event counts once
  more for every 32 indexed tags, for every 16 KB, for each event that it asks to have deleted, and for every 1,024 filters, anyone's, that it must be
  checked against. So an address can send about 120 messages a second to a channel that 13,000 connections read. `--events-per-connection-s 0` lifts this too.
- **Filters.** The default allows twelve connections that each hold all the feeds they may, or 256 with a thousand values each.
- **Turns.** Addresses take turns at being read and at the disk, where each has at most four queries, four urgent lists or fetches, and two others of a shard under way.
  Requests of priority 3 or later wait in a queue of their own, so a more urgent one finds at most six of a shard's before it.
  A shard writes to one address for 10 ms before it turns to its other work.
- **Searches.** A feed or a list that visits over 4,096 entries of the log in memory is a long search. An address gets a million such visits a second on each
  shard, and two million at once. Beyond that its feeds and requests wait. They are not refused, but a feed that waits for long skips.

A campus that meets these limits should be given higher ones. `make relay-stalls` plays the attacks.

A refill or a move sends [copies](../docs/reference/feeds.md#bulk), which use only the relay's spare time: a millisecond in each turn of a shard, and none while the disk is behind. Addresses take turns at it.
Quotas and shares apply to them as to any event.

Those that are over a minute old have one rate between all clients, `--copies-per-s`. It fills 100 Mbit/s and takes up to one core. A copy counts once more for every 2 KB, and otherwise as [above](../docs/reference/relay.md#one-address).
Newer ones, and any beyond that rate, use the first half of their connection's and their address's burst. `--events-per-connection-s 0` lifts this limit too.

With the defaults the relay stays under 1 GB with 15,000 connections, the kernel's socket buffers included. Its own caches and
queues have fixed sizes. Everything that clients make it hold comes out of `--client-memory-bytes`: filters, queries,
reconciliations, unfinished messages, unsent replies, and what the kernel holds in both directions. Each thread has an equal part.

- When unsent and unacknowledged bytes take a quarter of the budget, every connection's window shrinks to 8 KB. That is enough for
  readers of feeds, however slow, because nothing is queued for them.
- When seven eighths of it are spent, connections that hold more than an equal share are disconnected. Those of the address that is
  furthest over go first. An honest client can be among them if it is sending or receiving a large event during an attack from very many addresses.

Each open connection also takes a few kilobytes outside the budget. The kernel's part is measured only on Linux.

At most 32 KB are written to a connection and not yet acknowledged. A round trip of over 60 ms gets more: 64 KB at 120 ms, and 128 KB
at the most. So one connection downloads about 1 MB a second at 30 ms. The kernel's buffer for what a client sends is 16 KB, or 128 KB
for up to 256 connections at a time while they are sending much. On Linux, TCP segments are at most 4 KB, so that they fit either.
Up to 16 connections at a time that read or write [in bulk](../docs/reference/feeds.md#bulk) get 512 KB down and 1 MB up. Linux allows 416 KB by default, which is 100 Mbit/s at about 25 ms: raise `net.core.rmem_max` and `wmem_max` for more.
Before Linux 5.15 a client can send only 64 KB in a round trip.

A reverse proxy acknowledges at once. So with `--client-address-header`, or for a forwarded request, a reader of feeds is sent a ping every 8 KB, and its pongs count as the acknowledgements.

The relay watches a few hundred of its writes each second. If for 100 ms even the quickest acknowledgement was 15 ms late, the link is
full. The relay then slows to just under the rate that was delivered, but not below half of the best such rate, and adds 3% in each
100 ms in which that held something back. It needs at least four late connections, and allows a small write 45 ms more, since a
receiver may delay its acknowledgement. `--egress-mbit` is a ceiling on top of that, and counts no packet headers.

While writes wait, IP addresses (a /48 in IPv6) get equal shares by bytes, and so do the connections of one address. A byte that is
less urgent than live chat is charged 64 times. Everything sent for NIP-01 and NIP-77 counts as urgent.

### Inside

    listener ──▶ shard ──▶ intake: verify ──▶ every shard: match, gather, write
                 ▲ │ ▲        │
                 │ │ └─ OK ── writer: one commit for many ──▶ store
                 │ ▼                                            │
                 reader: one slice of one query ◀───────────────┘

A **shard** is a thread with its own event loop, connections and index of subscriptions. It writes to a quiet connection
at once, and to a busy one every `--batch-delay-ms` (10), and a busy shard takes a turn only every 2 ms. So system calls for each
delivery fall as load rises. Authors,
kinds, tags and ids all become 16-byte **index terms**, which key both that index and the stored one. The **store** is
[fjall](https://crates.io/crates/fjall), an LSM tree. It keeps envelopes apart, [in binary and in the order of their arrival](envelopes-in-a-log.md).
Their index by address, write key and date gathers in memory, is written in blocks, and is rebuilt after a crash. A shard answers from **memory**, without the store, when a query is
for events other than envelopes that have just arrived, for tags that have had none since, or the same as an earlier one. The journal has the reasons:
[the storage engine](relay-storage-engine.md), [fan-out](relay-fan-out.md) and
[queries from memory](relay-queries-from-memory.md). A [review by a model](hostile-review-of-the-relay-and-runtime.md)
lists what one client could cost the others, and [a later entry](bugs/relay-stalls.md) how that was bounded.

For feeds, every envelope also goes into one **log** in memory, which gives it its offset. A feed is an offset into that log. A new
envelope's offset is noted once for all the feeds with the same address and conditions, and their records are made when the connection is written to. Lists and fetches go to a reader
thread for whatever has left the log. [The journal](the-relays-side-of-feeds.md) has the reasons and the measurements.

Each turn of a shard serves chat first. Writes to readers of feeds who have no chat waiting, and any rush of `OPEN`s and `LIST`s, go to a **backlog**, of which each turn does a slice.

In a [cluster](../docs/guides/cluster.md), intake appends each event to a shared log, and the writer and the shards take it from there.

The same relay can be run inside a Rust program: see `folkmoot_relay::Relay`.

They can show that a folder is behind, but never that it is whole, since it may have served without them.

Asking for that document with `?check` has the relay check its journal and every table file. It then has `"checking": true` until there is a result, which stands for nine times as long as it took, and at least 10 s.

## A cluster

### Speed

| Processes, with one core each | Deliveries a second, in two runs |
| --- | --- |
| 1 | 387,000 and 554,000 |
| 2 | 1,118,000 and 1,381,000 |
| 4 | 2,283,000 and 2,954,000 |

That is `make bench-cluster ARGS='--seconds 6'` on one EPYC machine, with two cores for the brokers. Each process has 1,000 NIP-01 readers, who each follow a tenth of the events, and publishers go as fast as those keep up.
It grows faster than the processes because they share the checking of signatures.

Five relays of eight machines each [carried two million deliveries a second](../docs/performance.md#on-many-machines). Every message waits for an append, so give each relay brokers of its own, on quick disks.

`make test-cluster` kills the leader, a follower, relay processes and then every broker under load, and checks each acknowledged event. It also rolls the log back.
In one run of it, readers waited at most 2.4 s for the loss of the leader, and 0.1 s for that of a process.

## Bots in Rust

### Threads

A reply in a thread is a post like any other, whose `thread` is its root's id. Send `PostParts { thread: Some(post.root()), .. }` to answer in a post's thread, and read one with `history_of(channel, Part::Thread(root), ..)`.
`view.pins(channel)` and `fetch_posts` give a channel's pinned posts, and `plan::pin` makes the staff command that pins one.

### Direct messages

```rust
community.dm(newcomer, Body::text("Welcome!")).await?;

if let Some(conversation) = community.view().await?.conversation(heard.channel) {
    community.send(conversation.channel, Body::text("Just between us")).await?;
}
```

Direct messages and requests come as `Update::Posted` without being followed. **A bot that repeats or logs what it hears should check `post.channel` first.** An answer accepts a request.
`decide` closes or blocks a conversation, and `Command::TakeRequests(false)` turns new ones away. `conversation(member)` gives an id that works wherever a channel's does.

### Files

```rust
let file = community.upload(NewFile::open("chart.png")?, |_progress| ()).await?;
let post = PostParts { text: "Today's tides", reply_to: None, mentions: &[], thread: None, files: &[file] };
community.send(channel, post.into()).await?;

for file in &heard.files {
    community.download(file, |_progress| ()).await?.save(folder.join(&file.name), false).await?;
}
```

`upload` returns once [enough servers have the file](../docs/reference/files.md#servers), and is not queued: try again if it fails. Pass a file through `attach` before it goes into a second post, or deleting one post may take the other's. A stored post's file names are safe to join to a folder.
Its `media_type` and `picture` are only the author's claims. For bytes that are not in a file, write to `community.spool(size)` and give the result to `NewFile::named`.

### What you can rely on

**Sending.** `send` returns once the message is on the disk, and fails if the disk is full or the member may not post. From
then on it survives a crash, waits out any outage, and is never sealed under a stale key, [unless every relay within reach hides the new one](../docs/security/promises.md#where-a-promise-cannot-hold). `send_tracked(..).saved()` also
waits until the relays have saved it. It can still be refused while it waits, say if the bot is banned.

**State.** `view`, `status` and `snapshot` give only what the disk has, so a crash takes none of it back. If the disk is full or has stalled,
`Status::disk_behind` says that they are out of date.

**Receiving.** `follow` lasts until the community is closed, and resumes from where this home last followed the channel.
Mentions of the bot come from every channel, followed or not. Each post comes as `Update::Posted` once, the bot's own too,
however many relays carry it and across restarts. Posts come in the order of arrival; `page` gives the timeline's order.
A post that is [in doubt](../docs/reference/protocol.md#messages), such as one over slow mode, comes as `Update::Marked`, and as `Update::Posted` only if its `mark` is lifted. `stored_after` leaves it out until then, and `stored_after_with_marked` does not.
A send that a [filter](../docs/reference/filters.md) would catch fails with `Refusal::Filtered`. A bot that repeats a link or mentions many people needs an exempt role.
A post that was on its way during a rotation is sent twice, and `Update::Moved` says that it has taken the earlier date. [Paging](../docs/reference/local-api.md#posts-that-move) still gives it once, and `history_of` takes a `Paging` with the `pager`.
After a very long absence, or once a full disk has room again, `Update::Gap` says that some posts were passed over. `history` fetches them. The client also tries by itself, [slowly](../docs/reference/client-policy.md#gaps), and those posts are not `live`. `gaps` says what is left. It also comes when a message has waited ten minutes for a key or for its
author's admission, and when a wrong clock may have made the last run skip something.

A post is stored before it is announced. So a bot that crashes in between never hears of it, and neither does one that falls
8,192 updates behind (`Update::Lagged`) or was not running when a command on its home stored the post. A bot that must
miss nothing keeps the last `Post::serial` that it dealt with, and reads `stored_after(serial, ..)` on starting and at every
update. It should skip posts that are `unverified`. `stored_after` syncs the disk before it gives a post, so
a power cut cannot undo that serial. It can undo one that came only in an update.

**History.** `page` reads only the disk, which has holes. `history` fetches what the disk may lack, and gives a page that has
every saved message unless it lists `doubts`. Its last argument makes a future that says when to stop waiting for one fetch.

```rust
let request = history::Request { page: Page::Newest, limit: 500, enough: 500, batch: 500 };
let stretch = community.history(general, request, |_| sleep(Duration::from_secs(15))).await?;
for doubt in &stretch.doubts {
    eprintln!("warning: {doubt}");
}
```

**Search.** `search` covers what the disk has. `unsearched` says what that leaves out, and `fetch_unsearched` fetches it.

**Waiting.** Nothing here times out by itself, because being offline is not an error. Use `tokio::time::timeout`: dropping a future
does not cancel the work.

### Moderating

```rust
let view = community.view().await?;
let raid = staff::Selection { joined_after: Some(ten_minutes_ago), ..Default::default() };
let targets = raid.members(&view).iter().map(|member| member.key).collect();
community.staff(StaffCommand::Ban { targets, purge: true, reason: "raid".into() }).await?;
```

`StaffCommand::Unban` leaves purged posts hidden, and `StaffCommand::Restore` shows them again.

A bot that founds a community gets its recovery key from `recovery_key`, and deletes it with `Command::ForgetRecoveryKey`. `succeed` changes the owner:

```rust
community.succeed(Succession { paper: Some(text.parse()?), heir: community.me(), theft: None }).await?;
```

It fails if a rival change of owner has won. After a theft, `Theft` names the owner's last real entry, and `View::fallout` says beforehand what would be undone.

`staff` returns once a majority of the relays hold the action, and fails if it is then known not to count. A demotion that raced it can
void it later, which `take_void_actions` tells once. `staff_all` gives several commands, and says which failed if only some do. Neither checks that a key belongs to this community, so call `staff::refuse_strangers` before a kick or a timeout.
Add `clock_correction_ms` to the system's clock for any time that you give. For one that chooses accounts or entries, such as `ten_minutes_ago`, use `checked_clock_correction_ms`, which fails while no relay can be asked. The rotation that locks the banned out is a steward's work, so
open the community with `Duty::Steward` unless another is online. `Community::resolve` finds the accounts that people name, `names` the channels and roles, `staff` makes channels,
roles and selections, and `audit` reads the log and undoes it, given `view_for_undo`.
After a ban, newcomers by every earlier invite need approval, unless it has no limit on its uses. `staff::reopen` lifts that.
`View::invites_used_by` finds the invites that its targets came by. `staff::revoking` revokes them with the ban, and any others that they have come by when it is signed.

### Member roles

```rust
let view = community.view().await?;
let role = names::member_role(&view, "Sailors")?.id;
community.pick_role(role, true).await?;                                           // any member, if it is open
community.staff(StaffCommand::GiveRole { role, members: vec![member] }).await?;   // its managers
community.staff(staff::take_role(role, vec![member])).await?;
let mentions = vec![Crowd::Holders(role).key()];                                  // or Crowd::Everyone
community.send(channel, Body::Post { text: "@Sailors, high water".into(), reply_to: None, mentions }).await?;
```

`View` has `member_roles`, `roles_of` and `holds`. `staff::MemberRoleFields` makes [a role](../docs/reference/roles.md), `staff::create_role_channel` its channels, and `staff::demote` takes roles along with a rank.
A post's `mentions` has only those whom it names one by one. `crowds` has the rest, and `mentions_me` covers both.

## Recovering from a stolen owner key

- The key is banned. Those whom it let in are out, and those whom other staff let in by invites that it made or opened, or past a lockdown that it lifted, are banned. Whoever got a role while it had opened that loses it. Its earlier invites stop working, so make new ones.

- If his relays could save a message by themselves, they become [former ones](../docs/reference/protocol.md#changing-relays), and `moot owner take` copies from them and retires them. If it cannot, they are read until `moot relays retire`, and while one is out of reach, reads exit with 4.

- If you lack a key that he made, relays are not retired until one of the staff who has it runs a steward. Reads of that time are incomplete meanwhile, also after a purge. If only he had the key, give up what may be under it with `moot format accept --from WHEN`, where WHEN is the time of the theft. Reads then only warn.

## What a device stores

A start does not fold the whole control log again. It opens the fold and the keys of past epochs as pages in `fold.db`, folds the few events that have come since, and reads other pages when they are needed.
A running client saves new events after about ten minutes, or once it has about 2,000 of them. What a start had to fold is saved in the background, or as the program ends.
A first join is saved once it has ended, or every 5 minutes. After saving 8,192 events, the client frees what it had in memory and reads the pages.
A device that began from a [checkpoint](../docs/reference/checkpoints.md) keeps that and the later events as records in `state.db`. Its stored log and pages have only what it has verified.

The file is a cache, up to twice as large as `state.db`, and can be deleted while Folkmoot is closed. The next start makes it again, as does the first start of a new release.
At 200,000 events that start takes about 6 seconds, and saving 2 more. If it cannot be written, each start folds what it lacks.

The directory in `messages.db` is a cache too. It is made when a name is first looked up, and again by each new release. At 200,000 events that takes about 4 seconds.

SQLite drops all that follows a damaged part of its log of writes. So work leaves that log before it is called queued. On a slow disk, or online within half a second of other work, it does so within a second.

A page of `fold.db` that is damaged or missing is never taken for empty. The client waits while it folds the stored log again, goes on, and replaces the file.
Entries of the log that are damaged too are taken from the sound pages. Only if both have lost the same entry or key does the program stop. The next start then mends both.

## The relay's tests

    cargo test -p folkmoot-relay          # the protocol and limits
    cargo test -p moot --test 'relay*'    # kills and failing writes
    make relay-stalls                     # one address tries to stall it
    make test-nostr-tools                 # a stock client
    make bench-relay                      # beside two stock relays; ARGS=--attacks for memory
    make bench-relay-link                 # on a slow link

[The journal](runs/relay.md) has the recorded runs. To run the relay inside a Rust program, see `folkmoot_relay::Relay`.

## Why the manual is not half its size

The aim was 243 KB of text, half of what `docs/` had at a0c9632e. It came to 383 KB, from 435. Of that cut, 30 KB moved beside the lab and the checker, about 10 KB became `vectors.json`, and the rest came here or to [the client's policy](client-policy-in-detail.md).
What is left is mostly formats and rules that a second client must share (170 KB), the command, API and relay references (70), the guides (50) and the limits of the design (33). Checkpoints, filters, notifications, reports and lanes are newer than the aim.
Moving the specification to another folder would have met the figure and shortened nothing.
