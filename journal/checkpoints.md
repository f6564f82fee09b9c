# Checkpoints

**Status: built, and off until an owner turns it on.** [The reference](../docs/reference/checkpoints.md) has the formats and what clients do, and [the promises](../docs/security/promises.md#on-a-checkpoint) have the exceptions. This is how it came about.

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

These are not the figures of a join. Manifests, the warrant, her key and the newest control events come on top. The lab's past has no topics, roles or private channels, and names every channel under one key.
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
| Nothing of a link's epoch, packs that straddle the base, searches for buried removals, or the saved fold | Each would wait for, fetch or store the past | Each has a guard |

The gates of notifications are numbered by all cited rotations, and tallies are signed after a comparison. Only verified clients do either.

## The design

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

## Where the build left the plan

The newcomer's side, with its figures, is in [joining an old community](joining-an-old-community.md).

| The plan | What was built | Why |
| --- | --- | --- |
| A staff command for checkpoints | An ordinary edit, whose value is worked out as it is signed | It needs no new record in the queue, and is audited like any other |
| Vouchers repeat an offer that they bear out | Only one offers at a time | The others check and object. A demoted voucher's checkpoint is replaced within a round |
| The last checkpoint but one is deleted | Parts expire like chat | It is a megabyte every few days |
| A base is a day old | A day, an hour, a minute or 3 s, and a rotation if there is none | After a raid a day's events are megabytes, and a quiet community may not have rotated since the voucher's grant |
| The owner is told who spoiled one | A warning in the steward's log | Not built further |
| Paging into the gap asks for the whole log | It does not, and the page offers to | Every newcomer's first page of a quiet channel reaches the gap. 480 of them would fill the relays' lines |
| Types make each caller of `members()` ask whether the fold is whole | Gates: `Command::takes_whole_log` in the client, `ReadCall::takes_whole_log` in the API, and a list of the commands that may do without in `moot` | The fold is asked in 1,300 places. Only the gate in `moot` is safe by default: a new command or call of the other two must be added by hand |
| Nothing of notifications | The checkpoint's text keys carry the belfry | It is derived from the first text key, which a newcomer lacks, so her mentions would have rung nobody |

What the audit of callers found, beyond the plan's list:

- **A member's new device is no newcomer.** Her mentions and conversations lie before the base, and her request to leave names a count of removals that the checkpoint lacks. No mark is stored for her until she has verified.
- **Someone who was kicked** asks to join with that count wrong, and stewards pass her over in silence. A request that stays unanswered for a minute starts verification.
- **Stand-ins have real ids.** Three parts that pass events on to relays would have published them.
- **A false checkpoint makes real members strangers,** whose posts were dropped from pages that called themselves whole. A refutation opens every gap again.

What the simulator found with `--checkpoints`:

- A liar left a member out, and her new device refused her messages as an outsider's (seeds 12 and 138). No device now says that its member is out or banned on a checkpoint's word. It verifies first, and keeps her messages.
- A voucher asked for a base while a ban waited for its batch, which made two rotations in 18 s (seed 56). He now waits for that one.
- A follower who came back within ten minutes of the base began from the present, to stay clear of the time that she cannot vouch for, and so missed messages (compound seed 96). She now begins at the base, and stores that time as a gap.

Still open: a voucher does not check that another's parts are there, so an offer without them sends newcomers to an older offer or the whole log until it is outgrown.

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

Those histories have no dealt rotations, and at most 16 edits of one timeout. The clients are tested in `hostile::{vouching, checkpoints}`, `e2e::checkpoints` and `web/tests/checkpoints.spec.ts`.
