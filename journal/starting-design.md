# Folkmoot: the starting design

This is the design that the project began from, kept as it was because the journal argues with it.
[protocol.md](../docs/reference/protocol.md) says what was built. [brief.md](../docs/development/brief.md) is the requirement, and [prior-art.md](prior-art.md) the research.

## 1. The job and its numbers

**Main job.** Keep every client agreed on who is in, and carry each message to every connected follower of its channel
and to nobody removed, while members churn, bans rotate the keys and relays misbehave.

**The number.** p99 send-to-read: from the scheduled press of send, queueing for a key included, until another member's
client has decrypted and verified it. Taken over every pair of message and intended reader; a pair refused, lost or
undecryptable counts as infinite. A run that breaks a promise has no number.

| Tidewater Commons (`scenarios/tidewater.toml`) | Target |
| --- | --- |
| Load | 40,000 members, 10,000 connected, 1,000 of them following ten channels each; 3,000 messages and about 600,000 deliveries a second |
| p99 send-to-read, in a ban wave, 3 of 8 relays lying | 250 ms on a LAN, 1 s over a wide area; quiet channels too |
| Banned account silenced at connected clients | 1 s |
| Banned account locked out | 2 s for a lone ban, 45 s in a wave, 15 s if it made most of the cohorts (section 3) |
| Epochs for 3,000 bans in five minutes, forks included | 10 |
| Adoption of a saved rotation | 10 s for every client (the promise), p99 1 s |
| Return after 200 epochs, until able to send and read | 2 s and 3 MB at 50 ms round trip |
| First join | 5 s and 8 MB |

Guard figures are for the LAN; `tidewater-wide.toml` has its own. The same design must later hold 1,000,000 members, and
6 million deliveries a second.

## 2. Authority

Only staff sign **control events**. Each names the community, the grant it acts under and a bounded number of parents:
the newest authorised events its signer held (an empty event merges more). Its **past** is all its ancestors. It waits
until they have all arrived. No clock takes part in any verdict, and the state is a pure function of the set of events.
The community's id is the hash of its genesis, which names the owner and opens the first epoch.

A counting grant starts a **term**: a holder, a rank and permissions, fixed for good. A grant ends nothing, so to lower
someone, demote and then grant. An event has the rank of the term it acts under; the owner outranks every term. A
**removal** is a kick or a ban. An event is **authorised** if it passes rules 1 and 3, and otherwise **void**. It
**counts** if it is authorised and not shielded. An epoch is **after** a removal if the removal is in its past.

1. **Tracing.** Its term's grant counts, is in its past, names its signer and permits the action. A grant gives only a
   lower rank than its own, no permission that its signer lacks, and nothing to the owner.
2. **Ending.** An authorised demotion or removal, shielded or not, is an *ending* of each lower-ranked term of its
   target, unless it was spent when that term was granted. A counting ban is spent if the grant, or an event in the
   grant's past, lifts it (rule 5). Anything else is spent if it is in the grant's past. A term may have many endings.
3. **Surviving.** For each ending D of its term, the event is in D's past, or in the past of a counting rotation that
   ranks at least as high as D, does not have D in its own past, and whose term has every permission of the ended one.
   So a demoted moderator gains nothing by backdating, and a senior's rotation makes history final against a backdated
   demotion.
4. **Shielding.** A demotion or removal is shielded if its target is the owner, or has a counting grant of equal or
   higher rank such that the event is not in that grant's past and no ending of that term is in the event's past.
5. **Bans.** A counting unban or grant of the same account *lifts* a ban that is in its past and ranks no higher than
   itself, so the permission to grant includes that to unban. An account is banned while a counting ban of it is
   unlifted.
6. **Roster.** The owner is always a member. Another account is if it is not banned, and some counting admission or
   grant of it has every counting removal of it, lifted or not, in its past. Its rank is that of its highest term with
   no ending. A counting removal *stands* if it is an unlifted ban, or no counting admission or grant of its target has
   it in its past.
7. **Epoch.** An event's height is the most rotations, counting or not, on any path from genesis to it. The current
   epoch is the counting rotation with the greatest height, then the highest rank, then the lowest id. An epoch is named
   by that id, never by a number. Its *audience* is the roster in the fold of its own past alone.
8. **Sendable.** The current epoch is sendable if its past holds one ending of every ended term, and if every standing
   removal that is in the past of any counting rotation is in its own past too and has a target outside its audience.
   (The audience matters: a ban that was void in the rotator's view may turn out to count.)

Every verdict depends only on verdicts of strictly higher rank, so the fold settles from the owner downwards and duels
cannot arise. A void event stays a valid parent. Channels, roles and settings are editions, field by field: of the
counting editions that no other has in its past, the highest rank wins, then the lowest id. Ids can be ground, so they
break only ties where either result is safe. Who may read a private channel is therefore never an edition.

Members never sign control events. Joining and leaving are signed requests that staff answer in batches, each request
once. Resigning voids nothing already signed, and a senior confirms it with a demotion. Whoever cites an event answers
for its availability. Void and waiting events that nothing cites sit in a bounded cache per signer, and are fetched
again if they come to be cited.

`authority-histories.jsonl` holds 28 worked cases and 200 random ones, all permissions granted. A line has `steps`
(`id`, `by`, `under`, `do`, `target`, `rank`, `saw`) in signing order, and `expect`. `owner` has rank 100. Every step
descends from a genesis that is not listed, and is a distinct event even if another has the same contents. A step by
anyone else with no `under` is signed without a term. `expect.epochs` maps each rotation that could win the id tie-break
(or `genesis`) to whether it would be sendable.

## 3. Keys

An identity is a Nostr key. From it each community gets its own **member key**, which is all that control events name,
so neither relays nor other communities can link it to the person. A rotation makes a fresh random epoch secret, commits
to it, and gives it to exactly its audience. Channel keys and channel addresses derive from it.

**Cohorts** make that cheap. A cohort is an immutable key pair whose secret is wrapped to a few children, each a member
or another cohort. It is known to everyone who knows a child *and to whoever made it*. It may be reused only while all
of them are on the roster. A rotation makes new cohorts in place of the others, and wraps the epoch secret to the top.
What a demoted maker built, and all above it, is retired in the background. Nothing is edited, so rival rotations have
no tree to merge, and a member who missed any number of epochs opens one path from the newest top. Flat wrapping is the
case of no cohorts. Removing a prolific maker means a full rebuild, about 5 MB a relay, while sends wait: keep it in
budget, or spread the making so that nobody is prolific.

| Wraps, 40,000 members (counted, not timed) | flat | fan-out 8 | fan-out 16 |
| --- | --- | --- | --- |
| One ban | 40,000 | 41 | 57 |
| 3,000 scattered bans in 8 epochs | 320,000 | 41,000 | 56,000 |

- **Stewards.** Any online staff client with the permission admits, rotates and repairs, with no human step. They
  stagger by a deterministic order, seniors first, so that forks are rare; any one of them is enough.
- **Batching.** A ban silences at once. The first removal rotates at once; later ones share one rotation every 40 s.
  Voluntary leaves ride along, or wait up to ten minutes. Whatever holds sends (section 4) is repaired at once, and the
  ending of a term goes out together with its rotation unless that is a large one. Key material is saved before the
  rotation that names it.
- **Repair.** A member on the roster who lacks the key (joined during a rotation, or was given rubbish) asks, a steward
  delivers it, and a cohort that failed them is not reused. A steward who cannot open the current epoch rotates past it.
  A client stuck on an unsendable epoch shows stewards its newest events. Stewards compare who can open the current key
  with the roster, and act on any difference.
- **History.** No epoch's key opens an earlier epoch's messages, or a readmitted account would read its absence. A
  returner opens missed epochs lazily, each through its own wraps, and losing epochs stay readable. An epoch that left
  an account out because of a removal is never delivered to it: readmission, or a ban that turns out void, takes a new
  rotation. A steward hands first-time joiners the earlier keys, unless the community turns that off.
- **Texts.** Names, topics, profiles and reasons are encrypted under a text key that each epoch replaces and links back
  to the last. Control events carry only their hashes, so an unreadable text never changes a verdict.
- **Private channels** have their own secret, mixed with the epoch's, their own admissions, kicks and cohorts, and rules
  6 to 8 of their own. A removal from the community is a removal from each of them.
- **Invites** carry the right to ask, never an epoch key: otherwise a banned account would just open the link again. A
  request proves to stewards the identity behind the member key, so that a banned identity is refused and a kicked one
  needs approval. New identities are free, so an admission names its invite, and an invite can expire, run out, need
  approval, withhold history or be revoked. The threat model says that a ban binds an identity, not a person.

## 4. Sending

A client seals a message only when all of these hold, and otherwise queues it visibly:

1. It is caught up with a majority of the relays (5 of 8) and has heard from them within the last 10 s. After each
   connection a relay counts only once it shows the newest rotation that the client knows, so one that comes back empty
   is refilled first.
2. It holds the current epoch's key, that epoch is sendable (rule 8), and it is not still fetching the past of a newer
   rotation by a sitting staff member (one bounded wait for each term, until that past arrives).
3. That epoch has in its past every standing removal that an epoch this client adopted earlier had.

The outbox is durable and holds intents, not ciphertext: what is not yet saved is sealed afresh after a rotation, under
the same message id. A message is saved at 3 acknowledgements from different relays, and still goes on to all 8, because
the first three may be liars. Control events are reported saved at a majority, and a rotation or the ending of a term is
signed only after a majority has been read, so a removal saved before that read is in the rotation's past, and a cut-off
minority waits instead of using a stale key. A community that would rather keep talking on any 3 relays can set that;
the threat model says what it gives up.

No quorum can reveal a rotation that every relay within reach hides. Adoption needs one honest relay in common with the
rotator, which majorities ensure against crashes and partitions with at most one liar. Beyond that, members' clients
pass control events on to relays that lack them (sampled and capped), and messages name their sender's newest control
events as a hint.

## 5. Relays and the wire

Relays are ordinary Nostr relays (NIP-01, NIP-11, NIP-77 where offered), so a community can run on relays that strangers
already operate. They see short-lived keys, staff pseudonyms, opaque tags and padded ciphertext. Ours is one more such
relay, built for fan-out. Anything it adds is optional and announced in NIP-11.

- The author's signature is inside the ciphertext, over community, channel, content and the envelope's key, so a reader
  need not check the envelope's signature.
- Never sign envelopes with a key that members share: NIP-09 would let any of them, banned or not, delete the history.
  Use a regular kind of our own; relays restrict reading of kind 1059.
- All control events sit at one address that never rotates, under a key that relays lack and invites carry. Under epoch
  keys, one moderator could hide part of the log from the other staff. The price, which the threat model states: former
  members and invitees can watch pseudonyms join, gain rank and be banned. Clients ask for them by sitting staff as
  authors, seniors first, so nobody else can flood them; an invite names the admins to start from. Stewards put whatever
  a relay has lost into new envelopes, findable by the inner id.
- A rotation also packs the control events since the last pack that its signer verified into compact, hash-linked
  pieces. Catch-up reads packs in a few round trips and verifies everything itself: it trusts no summary. No event
  exceeds 65,536 bytes as sent, and nothing is ever applied in part.
- Fit common limits: 500 results a filter, 32 subscriptions a connection, 900 authors a filter, no dates far from now,
  rate limits. Timestamps are whole seconds, and a busy channel puts more than one page into a second.

## 6. Decisions to make by building and measuring

- Flat wrapping against cohorts, and the fan-out.
- How readers listen. Eight full copies cost eight times the bandwidth; two random relays are both liars for 11% of
  readers. Try all 8 against a few plus quick detection of gaps (hash links, digests, NIP-77) and relay scoring. In a
  ban wave, control events to 10,000 clients are as many deliveries as the chat itself.
- How often channel addresses rotate. Every epoch sheds a banned flooder, but makes everyone resubscribe and spreads a
  quiet channel's history over thousands of addresses.
- How to learn of mentions and unread channels without following all 1,200.
- How a first join stays small as the log grows: Tidewater's peak churn adds about 15 MB a day. Measure the growth now.
  Checkpoints come later, and must not let one staff member give a newcomer a different roster.
- Signature cost, which is most of a reader's work: about 32 µs a Schnorr check, 15 to 21 µs for batched Ed25519.

## 7. Attacks to withstand

Relays (all eight for secrecy and authority, three for progress): drop, delay, replay, reorder, acknowledge and discard,
serve an old view, truncate an answer, send a damaged copy first, go silent, come back empty. Members: forge an author,
replay across channels or communities, flood, replay an old join request. The removed, pooling every secret they ever
held or made: read on, post under old keys with old dates, flood old addresses. Staff: backdate, sign twice from one
position, withhold a parent, race rotations, hand out bad keys, leave a senior out, bury clients in void events. Sitting
staff can disrupt until a senior demotes them, so the app names who is holding things up. Out of scope, and said so: a
current member passing on keys, and past messages on a stolen device.

## 8. What earlier drafts got wrong

Material for the journal. Each was found by the model or by a hostile reading, before any code.

- Rule 8 first asked only that a removal be in the epoch's past. In the brief's own race, with all staff honest, that
  left a banned account holding a sendable key. It also asked for every ending, so banning former staff again stalled
  everyone.
- A shielded demotion was first wholly void, so a backdated promotion revived an ended term. Then staff cited only
  counting events, so a shielded ending never reached a rotation's past and held sends for good.
- Without the rotation clause of rule 3, a sitting admin's backdated demotion erased a moderator's whole record (87 of
  3,000 random histories). Without rule 4, banned accounts held rank (380). Without rule 8, senders returned to an epoch
  they had left (16). Without the third sending condition, voiding a rotation let a sender fall back behind a removal.
- Control events first travelled under epoch keys, and each epoch first carried the chat keys before it. Sections 5 and
  3 say why not.
