# Checkpoints

**Status: a trial.** The part in `crates/protocol` is built. No client uses it yet, and nobody but its author has attacked it. It lands with [the rest](#the-plan), or not at all.

**The problem.** A newcomer folds the whole log before she can read or send. At old-harbour's age that is 200,000 events and 46 MB of packs, so 41 s on 9 Mbit/s. The scenario has 480 first starts in four minutes: 22 GB, where its
eight relays can send 24 GB in all. The goal is 2 MB and 5 s. Every event is signed and any can matter, so no encoding gets there. Somebody has to say what the past comes to.

## Options

| Option | Bytes of a join | Verdict |
| --- | --- | --- |
| The whole log | 46 MB | Stays the default, and what every newcomer verifies by |
| The [saved fold's pages](the-fold-in-pages.md), fetched on demand | 193 MB in all, and a few for a first screen | Every question to the fold would become asynchronous, and pages differ between releases |
| The first proposal: whole keys of members, 6-byte hashes of the banned | 2.02 MB before envelopes, of which the keys are 1.33 MB | Too large, and [unsound in places](#what-the-first-proposal-missed) |
| **One table of 10-byte hashes, of members and banned alike** | **0.99 MB** | Chosen |
| The same with 6 bytes for a ban | 140 KB less | A key that seems banned takes 2^33 tries. Staff who appoint it have a rotator whom newcomers alone ignore |
| The same without bans | 350 KB less, and nothing grows with age | An admission or a grant of a banned account would count for newcomers alone |
| The same with sorted hashes written as differences | About 125 KB less | 0.1 s. Kept in reserve |
| With private scopes' epochs | A part for each | Four of the proposal's twelve planted faults were there. And a hostile voucher could read what she sends in a channel that he is not in |

The proposal kept whole keys because the member list and direct messages need them. But names are in the admissions, which it left out, so the list would have been 40,000 nameless keys. Nearly every other use begins with a key in hand:
a message, a note, a tally and an attestation each name their author. A hash answers those. The exception is junk: a reader then asks relays for the members' keys as authors, and a newcomer has to verify first.

The hashes are salted with the base's id. To pass for one of 40,000 members takes 2^64 keys, after the base exists and before its newcomers have verified. It also takes the chat key.

**Bans still grow with age,** by 10 bytes each: 117 KB a year at this rate. So do invites and deleted channels, by about 200 bytes each. A test of growth must allow exactly that.

## What it costs

`cargo run --example checkpoint_cost -- HISTORY/log.bin 365`, on the lab's pasts. Bytes include padding and envelopes on a relay with feeds. A relay without feeds sends a third more.

| | 20,498 events, 3,500 bans | 201,939 events, 35,000 bans |
| --- | --- | --- |
| Accounts, with 40,000 members | 435 KB | 750 KB |
| Editions, with 1,200 channels' names | 93 KB | 93 KB |
| Grants | 72 KB | 72 KB |
| The parts as sent | 604 KB in 14 | 921 KB in 20 |
| 370 later events, in packs | 73 KB | 73 KB |
| **Together** | **677 KB** | **994 KB**, or 0.9 s at 9 Mbit/s |
| The whole log, in packs | 6.8 MB | 43.5 MB |
| Checking it, beginning a fold, and folding the later events | 14 + 10 + 4 ms | 14 + 10 + 3 ms |
| The memory of a fold that has just begun | 1.3 MB | 1.6 MB |
| Making it, from a fold in memory | 0.1 s | 0.5 s |

Times are of one run of a test build on a shared machine. The provisional fold gave the whole one's answer for every account that was ever admitted or banned.

**No join has been measured.** Manifests, the warrant, her key and the newest control events come on top. The lab's past has no topics, roles or private channels, and names every channel under one key.
By estimate, topics, categories and an edit for each channel add 0.4 MB, three roles a member 0.15 MB, and the longest tail 0.2 MB. That is 1.75 MB, which would miss 2 MB on relays without feeds.

## What the first proposal missed

It was written before the switch of format. Each row was found by reading today's code against it.

| It said | Today | So |
| --- | --- | --- |
| A sitting term is an unsigned stand-in | A sender attests to her epoch with the signed grants from its rotator up to the owner | Grants are whole, with the ended ones above them |
| Editions are bare values | Timeouts, slow mode and filters go by their edit's date. Roles, timeouts and removed posts go by its rank. Receipts and loans are filed under its id | Each keeps its event's id, signer, rank, date and offset |
| Owner-only edits are signed, so a voucher cannot change the relays | He could put an earlier signed list last | A checkpoint has one list, and the warrant names it or a later one |
| A newcomer makes the checkpoint again and compares | Staff can sign one event twice. An honest voucher who held the other signature would be named a liar | The digest leaves signatures out |
| Text keys are checked with the rest | Vouchers hold different ones. And a text key leads to addresses, with no rotation to check it by | They are outside the digest, and are only the keys that open texts |
| The highest sitting rank vouches | That can be a badge with no permission, or a moderator | Only those with every permission, whom nobody with any outranks |
| A warrant is a new payload, since an extension would stop older programs | After the switch it stops none | It is an edit. So it is stored, saved, shown to her other devices, audited and voided like any other |
| An event dated before the base is covered | The base's signer chooses that date | A base from the future is refused, and a voucher passes over a backdated one |
| Covered events that are dated later are listed | Former staff could make that list any length | Only sitting staff's are |
| The chain is rebuilt, in 71 ms, when something names a banned account | With hashes that would be at each new author | The graph looks an account up when it first meets it |
| Nothing of extensions | Resets, acceptances, the switch and filters are editions, and later versions add more | Whatever is not known to be spent is carried |
| Nothing of later versions' actions | One by the owner may change who is in | No checkpoint is made after one |
| Nothing of stale request keys | A provisional fold has no ended terms to tell by | No base is chosen while the key is stale |
| Nothing of a link's epoch, packs that straddle the base, searches for buried removals, or the saved fold | Each would wait for, fetch or store the past | They are in [the plan](#the-plan) |

The gates of notifications are numbered by all cited rotations, and tallies are signed after a comparison. Only verified clients do either.

## The design

### Formats

    warrant    = an edit of the extension (255, 3), as plain text: number, the id of the relays' edit, the vouchers' keys ascending      a line each, ids in hex
    manifest   = 01, voucher[32], number: varint, offer?, objections: list of key[32], signature[64]
    offer      = base[32], at: varint, offset: varint, digest[32], parts: list of name[16]
    parts      = (checkpoint, text keys: bytes), cut every 46,000 bytes         name = hash_16("checkpoint-part", part)
    checkpoint = genesis, successions: list of event, grants: list of event, ended grants: list of event, renewal: event?,
                 base: event, offset: varint, postdated: list of id[32], list of edition, races, accounts
    edition    = 00, offset: varint, id[32], signer[32], rank: byte, at: varint, list of (field, value)
               | 01, offset: varint, event, list of place: varint              if it has a field that only the owner may set
    races      = list of (later: varint, earlier: varint)                      the places of two editions of one field, if neither saw the other
    accounts   = list of (entitled: flag, ban: rank?, list of tag[10]), list of (channel[16], list of skipped: varint)
    tag        = hash_10("checkpoint-account", base, key)
    text keys  = seal(derive(the base's text key, "older-texts"), list of (epoch id[..6], derive(its text key, "text-seal")))
    digest     = hash_32("checkpoint", the checkpoint with zeros for its signatures)

A manifest's signature is of `hash_32("manifest", community, 01, all between that byte and the signature)`. Groups, tags, channels and ids ascend. Grants and editions are in the order of offset and then id.
A private scope lists its entitled accounts by their places among all the tags, each as how many it skips. There are at most 64 vouchers and 256 parts.

| Not yet wired | Payload | Places | Envelope |
| --- | --- | --- | --- |
| Warrant | A control event | Also warrants (49, empty), and archive | By the owner |
| Manifest | `1a`, bytes | manifests (50, empty) | By the voucher, expiring |
| Part | `1b`, bytes | part (51, its name) | By the voucher, expiring |

### What a checkpoint holds

The **base** is a counting rotation of the community such that no cited event outside its past has a parent inside it. The checkpoint is a function of the base's past alone, so anyone can make it again at any later time.

- An account is **entitled** in a scope if a counting admission follows all its removals there. It is listed if it is entitled anywhere or banned, with the highest rank of an unlifted ban. Those who only left or were kicked are not.
- A field has its winner. A timeout or a list of removed posts has up to 16 edits that outranked their member then, since a promotion can make an earlier one win.
- Left out are removed messages, calls, lifted pins, and timeouts, refusals and kept purges that ended before the base. So are the removed posts of those who are not entitled.
- Of a private channel or role it has the roster and no epoch. Rosters are needed in public channels too: for posters, exemptions from filters and mentions of roles.

### The provisional fold

It is an `Authority`, so that no caller changes. Its past is one chain: genesis, successions, a kick of former owners who are out, a ban for each rank, an admission for each scope, editions, grants, renewal, base.
The bans and admissions name nobody but owners. When the graph has no event that names a key, it looks up the key's tag and answers with those **stand-ins**. From there on the rules are today's.

An event is placed only if each parent is the base or a placed later event. One that cannot be placed is dropped if it is dated before the base or listed as postdated, unless a waiting event cites it.

| `footing()` | When | The client |
| --- | --- | --- |
| `Vouched` | No event waits that sitting staff signed after the base, and no succession that would win | Reads and sends |
| `Behind` | One does | Fetches its parents, as today |
| `Spoiled` | Those lead to before the base | Holds sends, and takes a later checkpoint or the whole log |

`is_member`, `is_banned`, `scopes_of`, `member_count`, ranks, terms, editions, verdicts and the community's epoch are the whole fold's. `members`, `banned`, `banned_count` and the fingerprint cover only the accounts that its events name.
`admissions` and `removals` give stand-ins dated 0. A private scope is never sendable.

## Whom a newcomer trusts, and until when

| | For | Until |
| --- | --- | --- |
| The link | The genesis, and so the founder and the recovery key | As today |
| A quorum of the relays | Showing the newest succession, warrant, objections and later events | As today |
| The owner | Choosing vouchers. She signs a new warrant before she ends one's term, appoints anyone above them or has changed the relays | Always |
| One voucher | The accounts, which terms still sit, and the editions that staff may set | She has folded the whole log and made the same digest |
| Sitting staff | Not backdating an event that races the base | Anyone on the staff cites it, or she has verified |

She takes the newest offer by a voucher to whom no other objects. Nobody can object to the owner. A voucher objects to one who no longer sits, or whose offer his log does not bear out.
With no warrant, no usable offer or a missing part, she joins as today. A hostile voucher can force that on everyone by objecting, unless the owner offers one.

**A hostile voucher** can invent members, bans and settings, bring former staff back, and bring back the owner's earlier file servers. He can have her send in public channels under a key of his choice, which removed accounts may hold and members may lack.
He cannot forge a message, read a direct or private one, or change the owner or the relays. Once she has verified she holds his signed manifest, and names him. **A removed one** can do this only if her whole quorum hides the new warrant.

**Anyone with a term,** even a badge, can spoil each checkpoint with one event until he is demoted. Joins then cost what they do today.

## Exceptions to the promises

These are to go into `promises.md`. They hold only for a device that began from a checkpoint, and only until it has verified. `saved_at_three`, `as_written`, `exactly_once`, `event_size` and `relay_privacy` have none.

1. **With a hostile voucher,** `same_state`, `authority`, `no_rollback`, `secrecy`, `no_stale_key`, `adoption`, `silence`, `lockout`, `delivery` and `retrievable` are not promised of her, nor of what she sends. She must name him once she has verified.
2. **With an honest one** she is judged against the whole fold of the base's past and the events that she has placed, account by account. Her fingerprint is not compared.
3. **`convergence`** asks of her only the events that follow the base. If the checkpoint is spoiled she may be held up until a later one or the whole log has come, and so may miss `adoption`.
4. **An event that races the base and is dated before it** sets no deadline for her until an event that cites it is saved.
5. **History from before the base or buried in junk, and private channels,** are reported as incomplete or held. `retrievable`, `delivery` and `sends_complete` apply there from when she has verified.
6. **She cannot tell a readmission from an admission** if the account left or was kicked before the base. So she does not wait for the rotation that follows, and `delivery` excuses her messages of that second or two for that reader.

Marks may differ too: she takes everyone who joined before the base for past the newcomers' wait. And a removed post that its author seals again is shown to her until she has verified.

## The plan

Three people, about 90 minutes. Paths are in `crates/client/src` unless they name a crate. **A lands the interfaces in the first ten minutes,** so that B and C can compile.

| Interface | In | |
| --- | --- | --- |
| `Place::{Warrants, Manifests, Part}`, `Payload::{Manifest, Part}` | `protocol/wire`, `publish.rs`, `log/payload.rs`, `check/archive.rs` | As above |
| `Status::verification`: `Verified`, `Pending { voucher, base, at, folded, of }`, `Refuted { voucher }` | `api/` | Progress is the whole fold's frontier, of the base's offset |
| `Command::Verify`, `StaffCommand::Checkpoints(bool)` | `api/` | The first asks for full speed |
| `Hold::Unverified`, `Cause::Unverified` | `api/` | For a send or a staff command, and for a gap |
| `Fold::vouched: Option<Vouched { manifest, warrant }>`, `Fold::wants_whole()` | `log/fold.rs` | Any part may ask, by a `Notice` |
| `Log::begin_from(Contents)`, `Log::replace(Authority)` | `log/mod.rs` | Both report `News::everything()` |

**A: joining and verifying.** `sync/`, `log/`, `start.rs`, `record.rs`.

1. `sync/checkpoint.rs` runs in place of the first search for packs, on a device with none of the log. Flight 1: the genesis, and the link's owner's warrants. Flight 2: successions by the recovery key, and manifests by the vouchers. With a succession, warrants
   and manifests are asked for again. Flight 3: the parts, spread over the relays, and the packs from the offer's offset. All but parts need a quorum. `Warrant::allows` must hold before she is settled. Flight 1 goes beside the first packs, so that a young community pays no round trip.
2. A pack that straddles the base needs covered events: fold it once it holds or follows the base. `seems_covered` events are no junk, and satisfy a link's epoch. No search goes below the base's offset, and `dig/` not before its date.
3. `readiness.rs` holds on `Spoiled`, and no count of denials ends that. Look for a later offer, and verify meanwhile. A voucher who drops out of the warrant, or meets an objection, starts verification too.
4. Store the parts, the signed manifest and the later events as records. `Write::Control` takes only the whole fold's events, parents first, so the saved fold and resuming work unchanged. A start rebuilds the provisional fold.
5. `sync/verify.rs` climbs the packs into a second `Authority`. It must not take events from the first, whose stand-ins have real ids. It starts a minute after admission at 32 KB/s, so 24 minutes, and 15 MB/s if all 480 did. It goes at full speed on request.
   Then `bears_out`, `Log::replace`, and the records go. A base that a settled log lacks refutes the voucher too.

**B: vouching, and the rest of the client.** `steward/`, `signing/`, `staff/`, `keys/`, `history/`, `chat/`, `replication/`, `membership/`, `bells/`.

1. `signing/steps.rs` saves `Warrant::due` before the owner ends a voucher's term or appoints above him, and after a list of relays. Her steward checks it at each start.
2. `steward/vouching.rs`: a new base, a day old, once the later events pack to 256 KB. At the next rotation if a provisional fold of all that he holds is spoiled, and at most hourly. He tells the owner who spoiled it. None during a change of relays. Parts are saved before the manifest, and the last but one's are deleted.
   Vouchers check each other's offers, and repeat one that they bear out. Making one reads the whole fold, so it is for `moot`, on a snapshot and off the client's thread. A steward cites at once any authorised event that races an offered base.
3. While provisional: no control event, steward's work, deal, refill, tally, receipt, loan, gate or request to leave. Staff, a pick of a role with a channel, a private channel, or a join that stays unanswered (her `round` may be wrong) ask for the whole log.
   `ChannelKeys::need` must not take `Unsendable::Unverified` for a removal.
4. `keys/` calls `take_older_text_keys` once it has the base's text key. It neither opens nor asks for an epoch that `is_vouched_for`, but for the base. `pass_on.rs` and `holding.rs` skip such events.
5. Every page has an `Unverified` gap until 30 s after another signer first cited the base, or until her join, since the epoch before was in use that long. That comes before `first_second` or a channel's creation is consulted: a rename would pass for its beginning. Paging into it asks for the whole log. After `replace` the gaps are filled, and stored posts are judged again.
   Nothing is erased on a provisional fold's word.
6. **Whoever lists `members()` would silently get too few.** `keys/member_keys.rs` and `keys/attestations.rs` would call a page whole or an epoch unused, and `moving/` would miss receipts. They count the relays as unanswered, and ask for the whole log.
   `custody.rs` must not date the community's first use by a stand-in.

**C: the lab, the checker and the screens.** `lab`, `check`, `session`, `app`, `moot`, `runtime`, `web/`, `docs/`.

1. `lab/history` adds a warrant, a manifest and parts to a past. Members who share a fold must not share a provisional one with a whole one. Insiders: a lying, a removed and an absent voucher, and a spoiler.
2. `check` records the base and the moment of verifying, and applies the six exceptions. `doctored.rs` breaks each on purpose. Somebody else reviews that.
3. `moot checkpoints on|off`, `moot verify`, and a line in `status`. The app offers checkpoints to the owner from 2 MB of log, and shows a newcomer that she has yet to verify. The member list, bans, audit log and export say that they are partial, or wait.
   Names come from messages meanwhile, also for `@name` in `session/plan.rs`. The runtime's cursors into `events()` must survive `replace`.
4. `protocol.md`, `client-policy.md`, the promises, the threat model, and the glossary, in which *voucher* would be a third meaning. The black box's decoders must pass over the two payloads.

**The risks.** Verifying needs a join in 100 MB, and the fold does not yet let go of pages. A hidden dependence on old events is likely among the client's 1,300 questions to the fold, so run the simulator's seeds with every newcomer on a checkpoint first.

## How it was tested

`tests/fold/checkpoints` folds random hostile histories whole and from a checkpoint, with events shuffled, replayed and withheld. They have successions, renewals, timeouts, private scopes and false dates. A test run has 3,000.

| Of 200,000 histories | |
| --- | --- |
| Compared, with no difference in owners, terms, verdicts, rosters, counts, bans, editions, timeouts, the epoch and its audience, heads or the request key | 131,467 |
| Of those, beside an event that could not be placed | 99,089 |
| Sends allowed, and held. The whole fold agreed each time | 87,899, and 43,568 |
| Spoiled, and behind | 40,814, and 27,719 |

Of 16 planted faults, the tests caught 14. One more, a single edit of each timeout, got a test of its own. The last seems to change no answer: leaving stand-ins out of the events that bear on a term.

What the random histories found in the first version:

- **A base that "every cited event precedes or follows" is not enough.** An event can follow it and also cite its past. The voucher would have kept offering a checkpoint that one event had spoiled.
- **An owner who is replaced after the base** gets back a timeout from before she owned the community. The first guess was that edits had raced. That was a second fault, hence `races`, but fixing it changed none of those seeds.
- **Former staff who are appointed again** make their postdated events look new. That only holds sends until the next checkpoint, and stays.

Not tested: dealt rotations, a voucher whose fold is in pages, more than 16 edits of one timeout, a browser, and anything on a network.
