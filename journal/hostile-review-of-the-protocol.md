# A hostile review of the protocol

An independent review read the rules, `crates/protocol` and the client's use of it, as a demoted moderator, a sitting admin,
a banned former rotator, an invitee, a plain member and eight colluding relays. Each fixed finding was first shown by a
failing test. Most of those run real clients on a virtual clock:

    cargo test -p moot-lab --test hostile

**The fold and the cohorts held, and nearly everything that broke was in the client around them.** The pattern was the same
each time: the client acted on something that the fold had *placed*, or that a relay had *listed*, without asking whether it
*counted*. And everyone who ever had an invite can have events placed and listed.

## Fixed

### Critical: a banned member could hide their ban from anyone who was away

A client that connects asks each relay for its 32 newest control events, and finds the rest through their parents. The banned
account published 40 old events in new envelopes. Every relay, all of them honest, then answered with events that the
returner already held. It saw no gap, called itself caught up, and sealed under the old key. That broke the fifth promise
with one attacker and no lying relay. Old events were not counted as junk, so the defence against floods never woke.

| Option | Why not |
| --- | --- |
| Count replays as junk, and then ask by author | A banned moderator is still staff to the returner, and can sign 40 *new* events that count in its stale view |
| Page back to the time of the last visit | A new device has none, and a flood makes it endless |
| Sweep the offsets above our frontier | Former staff can move that frontier |
| Trust a page that has a senior's envelope in it | Envelopes that do not parse still take up the page, unseen |
| **Ask each rank of staff apart, by author** | Chosen: nobody can crowd out a senior, and only a senior ends a term |

None of the others was built. The fault tests found the same hole at the same time, and their fix is the one that stayed
(`client/src/net/probe.rs`). It first spared the lowest rank unless it saw junk, since 200 moderators make a long filter.
Forty events with a tag of three items got past that: relays list them, clients cannot parse them, and so nobody counted
them. Every rank is now asked, which by arithmetic sends 16 KB of authors to each relay on connecting, with 231 staff.

A second way in survived that fix: any member could ask a steward to publish old events again, and the steward put them among
the newest under its own key. Only heads go there now.

### High

| Who | Attack | Fix |
| --- | --- | --- |
| The banned | A *void* rotation restarted the stewards' 40 s batch, so one every half minute put the lockout off again and again | Only a change of the current epoch does |
| A moderator | The same with real rotations that leave the ban out | A removal is put off once at most |
| An admin | Set the send quorum to every relay. With one down nobody could sign, not even her demotion, for ever | The quorum is at most a majority |
| Former staff | Delete their envelopes by NIP-09. No newcomer could place the log, or ask for help, not being a member in its own eyes | Newcomers ask, and stewards publish all that signer's events again |
| A moderator | Ban and readmit someone while a private channel's admins are away. Only the community's key had kept them out of it | The channel holds its sends until it rotates |

The first fix for deletion passed its test, which had one deleted event. With 40 the newcomer was still out after 50
minutes, because it learned of them one at a time and backed off between. The test now has 40.

### Medium

| Who | Attack | Fix |
| --- | --- | --- |
| A member | Claim to be stuck during a ban wave: 100 epochs in five minutes | Believed once in five minutes |
| 16 members | Claim that their keys are rubbish: 51 epochs in 150 s | The wait doubles, up to 48 s |
| A member | Have a steward push old events to everyone: 1.2 MB to each client for one request | Packed events are not pushed |
| An invitee | 4,096 void events filled the list of those not yet on disk. A later one that staff cited was never stored, and a restart lost the ban after it | The list has only the fold's bound |
| An invitee | With the void quota full, a newcomer refused void events that staff cite, if the staff's event had come before their grant | Waiting events are sponsored again when terms begin |
| A moderator | Lift the owner's timeout of herself: the later edit won, and bound nobody | Only edits from above the member take part |
| Anyone who edits roles | Raise a role to rank 99 with every permission, and wait to be given it | A role reads as within its editor's own term |
| Someone who left | Go on posting live, with the date of their leaving | Judged by the reader's clock |
| A member | Escape slow mode by dating posts before it began | The same |
| A relay | Replay a member's old post, using up their turn in slow mode and so hiding the real one | Late posts have turns of their own |
| A relay | 1,000 envelopes of junk were tried against every rotation on every turn of the client, for ever: 6 to 10 ms a turn with 200 rotations, on a busy machine | An index, and retrying only on news |
| An invitee | Unsigned packs that follow nothing: 103 MB for 200, with room for 512 | Bounded by memory, at 32 MB |
| The banned | Long posts kept in case of a pardon: 30 MB for 1,000, with room for 8,192 | Bounded by bytes |

### Low

- An event dated 2^64 - 1 by anyone overflowed a steward's audit, and a moderator could do the same to an applicant with
  `Declined`. Both panicked in debug builds, and would have wrapped in release.
- A grant could carry the door's secret *negated*. It has the same x-only key, so it passed the check, but gave other identity
  tags: its holder would recognise no banned identity. Tags now use the even secret.

### Claims corrected in the threat model

Relays can also lie about the time. Every member can read private channels' names and topics. Stewards do not rotate because
the cohorts leave someone else out. Backdating works in history.

## Open

This is how things stood then. The [known issues](../README.md#known-issues) are the bugs that are open now, and the [threat model](../docs/security/threat-model.md) has the limits that remain.

Four more were closed by [the next review](hostile-review-of-the-client.md#left-open-by-the-first-review).

| Severity | Finding | Why it stays |
| --- | --- | --- |
| Medium | Sitting staff can make every later newcomer's fold slow | [Measured](ordering-concurrent-edits.md#terms-under-attack). It needs checkpoints |
| Medium | Backdated messages pass timeouts, lockdown and slow mode in history, and those who left can add to it | Nothing proves a date |
| Low | A member who leaves and rejoins now holds a private channel's sends until one of its admins is online | The price of the fix above |
| Low | Sitting staff can still crowd out their equals' newest events | They could as well hand over the key |
| Low | Parked events of outsiders never expire, and are looked through on every turn | By reading. Bounded at 16 MiB |
| Low | Messages name an epoch by 12 bytes, so a rotator who grinds 2^48 hashes can make two that readers confuse | It ends with the next rotation |
| Low | Nothing checks a link's owner and control key against the genesis | A forged link can already name lying relays |

One of the four was that rule 8 lets an epoch stay sendable though a second ending has voided the admission of someone in its
audience. It replays as `"epoch":"r","sendable":true`, with Xan in the audience of `r` and not among the members:

    {"steps":[{"id":"ga","by":"owner","do":"grant","target":"ann","rank":50},{"id":"gm","by":"owner","do":"grant","target":"meg","rank":10,"saw":["ga"]},{"id":"a","by":"meg","under":"gm","do":"admit","target":"xan","saw":["gm"]},{"id":"d1","by":"ann","under":"ga","do":"demote","target":"meg","saw":["a"]},{"id":"r","by":"ann","under":"ga","do":"rotate","saw":["d1"]},{"id":"d2","by":"owner","do":"demote","target":"meg","saw":["gm"]}]}

## What held

- **The fold.** A throwaway model, written from the rules in `docs/reference/protocol.md`, agreed with `moot-lab replay` on all of 6,000
  random histories of up to 70 steps. They had six ranks, ranks out of reach, events under others' grants, the owner as a
  target, more than 32 parents, and shuffled, repeated and missing deliveries. A grant of rank 0 is malformed, so `replay`
  answers such a history with an error.
- **Keys.** Reading found no way for the removed to a later community key: not through stale or partial forests, cohorts of
  another scope, copied headers, text links, void rotations, deliveries or void bans.
- **Cryptography.** No label serves both a published tag and a secret, each zero nonce has a key of its own, and ids leave
  signatures out. No decoder was found to panic.
- The test of pushed events first had a fixed limit, and failed after the fix on 25,630 bytes of routine probes. It now compares
  with the same run without the request, by the same margin.
- Plain junk among the newest events was expected to hide a ban too. It did not in the test, since it woke the defence against
  floods in time. That test stays as a guard.

The review did not cover the relay, the runtime or the app, and read only part of `client/src/net`.
