# Attacks and their answers

The [threat model](../docs/security/threat-model.md) says who is trusted, who learns what, and where the protection stops. This page has the workings behind it: how each known attack is answered, and what an attacker can still cost.

## How relays learn what they do

Control events, key pieces and deliveries travel under the *control key*, which invites carry and which never rotates.
Under epoch keys, one moderator could hide part of the log from the other staff. A relay that gets hold of an invite
sees all that invitees do, and can then tell which pseudonym a connection belongs to by the inbox that it reads.

Up to 30 members' keys share one envelope, which is addressed to each of their inboxes. So a relay learns how many members were
handed keys in a batch, that those inboxes joined or asked within a few seconds of each other, and which connections read them.
The envelope's size suggests how many earlier epochs they got. Separate envelopes would show the same by their times and their
signer. It does not learn whose inboxes they are. Whoever has an invite can read the pseudonyms in the envelope, and so can tell
who asked for keys, as they could by looking in each inbox. Each member's keys are sealed to that member alone.

A private channel's name, topic and category are under its own key. **Those that 0.1.0 set stay readable by every member**, since the log cannot forget. Its roster cannot be sealed, because every client must judge kicks from it
alike, and staff outside it must know whom their bans affect. Other texts are sealed under the newest key that their writer holds, so the banned can read the reason for their ban.

Requests to join are sealed to the *request key*, and each proves the identity behind a member key. It changes whenever someone loses their last permission, and an applicant waits for that. Former staff keep what was asked before then.
They can still read members' requests to leave or for keys, which name only pseudonyms.

A relay with [feeds](../docs/reference/feeds.md) also learns whether a reader chose it as the primary, and how urgent each of the reader's streams is. From the
batching that the reader asks for, it can tell staff, active readers and idle members apart. A position that a reader resumes from
links the new connection to the old one, even from another network address, and even after a restart of up to two hours. [Alerts](../docs/reference/feeds.md#alerts) show it which channels
the reader has read or stored.

[Write keys](../docs/reference/protocol.md#write-keys) show a relay more:

- All messages of one epoch in the public channels carry the same write key. So a relay can tell which addresses belong to one community, also after a rotation
  has moved them, which epoch a sender is on, and which addresses are private channels.
- Removals have an address of their own, so a relay can tell them from other control events.
- A request carries its invite's key or its epoch's. So a relay can tell requests to join from others, and which of them used the same invite. It can also tell that a request to join, or a pick of a role, is a repeat.
  Anyone who can read the log can tell which invite that is.
- A member's envelopes have one key for each epoch and scope, on all their devices and over restarts. A relay can link those, but not across epochs, except by the attestation that goes just ahead of the first, whose key never changes. A relay that
  has the chat key, as a member does, can tell whose key it is, which it could read from the message anyway.
- On relays without feeds, and under a key that is not the owner's, a sender leaves a [trace](../docs/reference/protocol.md#traces) in each channel at most every 10 minutes. From those a relay can link a channel's addresses across rotations.
  Whoever has had an invite, banned or not, can see who sent in which public channel at those times.
  A private channel's traces are under its own key. A former member of it, or an owner who was lent its keys, can read them until the owner signs anything after the channel's next rotation. Meanwhile every member leaves the same ones whether or not they write, unless the channel is [large or often rotated, or its relays expire chat](../docs/reference/protocol.md#traces).
  A mention in a public channel leaves one more trace, which shows that its sender mentioned one of a group: the whole community, or at least about 512 members of it.
  The private traces that release 0.1.0 left stay open to anyone who has had an invite. Such a person can also guess the sender of a private message from its time, if it is the sender's first under a key of the community, and so follows their attestation.
- A reader who has met junk names the write keys that it holds and the rotations that closed them. In a flood it also names the envelope keys of staff and recent speakers, unlabelled.
  A relay can bring the first about by sending junk itself.
- A list of copies shows that a steward refilled some channel, and the date of one of its messages.
- A comparison names all the addresses of one scope together. A mark shows that some scope was compared, and by which member of staff, if it was by one.

Whoever steals a member key and the epochs' keys can sign as that member's envelope keys, and so delete their messages from relays that honour NIP-09. Ours does not.

A relay that says it takes [passes](../docs/reference/passes.md#passes) also learns the staff's keys and ranks, the keys of live invites, and which connections are the staff's.

An edit or a deletion goes to a second address of its channel, and to the addresses of those whom its post mentions. So a relay can tell those from posts, and can guess
at the post if it mentioned someone. A search asks at that second address of each channel that it covers and has posts of, whatever its words and its results. A relay
sees that a client has searched, and in which channels. A reader of an old page asks there too, from the time of its oldest post or quote.
A relay also sees when a member withdraws queued work, under the key of that member's attestations, but not what the work was. Whoever has the community's link can tell whose list it is, and how many pieces of work it names. That member's device asks for its lists on every later connection, so a relay can tell that those connections are the same member's. For staff it also sees the member key. Requests to join, to leave or for a role leave a marker at the same address, which names nobody, but lets a relay tell that they are one member's.

## Hostile relays

| Attack | Answer |
| --- | --- |
| Forge, alter, or send a damaged copy first | Everything is signed inside its ciphertext or named by its hash, and is checked before it is remembered |
| Replay or reorder | The state is a function of the set of events, and a message is shown once |
| Drop, delay, truncate, go silent, come back empty | Everything goes to all relays, and events name their parents, so gaps show and are fetched elsewhere |
| Acknowledge and discard | A message saved at three relays stays in the outbox until five have it, or until it has been [sealed three more times](../docs/reference/client-policy.md#sending) with enough relays in reach. **If all three lied and the others never take it, it is lost** |
| Announce ids and then stall, or serve rubbish under a real id | Another relay that announced the id is asked after 250 ms and a round trip. Each relay has its own requests, so it holds up only those |
| Drop a request, or never end its answer | It is asked again after 4 to 16 s, or up to 45 s later on a stock relay while large events fill the line, so the relay counts again soon after it stops. A search waits at most 30 s for relays that may all be lying |
| Lie about positions, or come back with an older disk | Each relay's positions are used only with that relay. The others still announce what it skipped, and members [compare the relays](../docs/reference/protocol.md#comparing-relays) and give it back what it lacks |
| Keep news of a channel back, or invent it | Every relay has its own alerts, and a channel is marked only for what the client has then fetched. A relay that cries wolf costs about what polling it would |
| Send bytes that nobody asked for | Beyond 1 MB and then 1 KB a second, the client disconnects until that is paid off. Events for a subscription that it has closed have another 2 MB and 1 KB a second |
| Serve an old view, to keep a client on an old key | A client sends only while caught up with a majority |
| Come back empty, and be given an old rotation | It is no witness that nothing is newer until a steward has refilled it. Our relay names and dates its store, so every device sees the wipe, whatever is replayed there, and wants the owner's voucher or enough other answers. A sender needs four witnesses of eight. If fewer are left, the owner alone goes on, from what she knows, and the rest wait until she has refilled them. She is asked first. We assume that her device then has every removal, or that she makes it again |

**No quorum can reveal a rotation that every relay within reach hides.** Two majorities of eight share two relays, so
adoption is certain against crashes, partitions and one liar. It is certain against three liars once seven relays have
confirmed the rotation, and only then is a ban reported as a lockout. Before that it rests on one honest relay that has the rotation
answering within 2 s of a quorum, on members offering it to the other relays, and on the hints in messages. A client that is kept wholly in the dark goes on
sealing under the old key, which the removed can read.

Our relay notices a rollback of its folder by [notes that it keeps elsewhere](../docs/reference/relay.md#names-and-damage). One that is rolled back together with those counts as a liar here, since a client that has just started cannot tell that from an outage. So does a stock relay that is restored from a backup, and an empty one to which somebody has replayed the start of the log.

A relay that was down may hold a rotation without the ban before it. A member who sees such a rotation queues their messages until its past
arrives, or until seven relays have denied having it ([why](showing-a-rotation.md#a-rotation-without-its-past)). A steward that outranks its signer
waits only 10 s and for a majority, and then rotates. So **if five relays lie or are out of that steward's reach, the banned account can get a new key**, until the ban reaches the steward. A member who was away
when its signer was appointed also needs the grant, so a relay counts toward a lockout only once it holds that too.

**A whole read has every saved message** ([the rules](../docs/reference/client-policy.md#whether-a-date-is-whole)), with three exceptions. Each needs every honest holder of the message to be gone or silent:

- Its relays lied, or were rolled back without a sign, and no tally of it is left. That looks like a silence until staff who tallied it return.
- Only a minority had it, and all of those were wiped before it was tallied. The read then warns.
- A member left it out of a false tally. A purge ends her word, also for the past.

Staff can also tally a message that never was. Reads of that second are then incomplete and name the signer, until she is purged or the owner accepts it.

**Hostile relays can cost time and traffic** ([the findings](positions-and-feeds.md#wrong-guesses)):

- A primary that withholds or delays messages costs each of them about 300 ms and a round trip, until it is replaced. In busy chat, one that feigns a backlog can raise that to about 2 s. It is replaced within about a second, or up to 30 s after many changes of primary.
  Six members together can have an honest relay convicted, so that readers try the liars again. Relays that announce a message and
  then stall add to that, and can slow a page of history by several seconds. A page that runs out of time says that it is incomplete.
- A relay without feeds cannot say how far it has sent. A sync with it asks again for the newest rotations. Any other control event that all such relays fail to push can be a minute late, or more where the staff is large.
- In busy chat, up to five of eight relays may be [only polled](polling-stock-relays.md). A message that no honest one of the others has is then up to 5 s late,
  or 30 s if its date is wrong. A polled relay can work out which of the last two minutes' envelopes the reader has. One that lies in a poll costs a bounded amount, and is subscribed to again.
- A stock relay can fill its answers to queries that name no authors, or that have just been cancelled, with large junk. Each answer is bounded, and [how many it can bring about](bugs/free-answers.md) has not been measured.
- A relay can make junk up. Each has its own [budget](#junk), and it cannot get a member blamed, since that takes the member's signature.
- One can have itself refilled again and again: in each scope by each of two stewards, three times at once and then once in ten minutes. Other members do the same in a scope of up to 16. In a larger one, one
  member and one of each rank of staff do it at a time, between once a minute and once in half an hour. Only about 50 ms of copies wait on the line, so that a ban waits little behind them, but a relay that acknowledges what it has yet to receive,
  or answers slowly from the start, gets round that. A slow relay holds up no other.
- A relay is [marked](../docs/reference/protocol.md#comparing-relays) as having what another holds only after it has acknowledged all of it, and anyone who can read the scope takes up what is unfinished. Nothing can make a relay take
  what it refuses, or a liar show what it hides. Without a steward, a large scope may wait up to an hour and a half for one of its members, and under junk a member may have to go through history once for each 14,400 of the members' envelope keys.
- Staff can write a false mark that their equals and juniors believe, and a member one that other members believe. Anyone can publish a true mark again after the relay has lost what it covers. So all history is audited
  whenever a relay may have restarted. On eight relays with feeds a steward gets through about 1,300 messages a second, and on stock ones about 15. A member takes 16 times as long. A gap that a false mark hides is found by the next audit, or by chance. In a scope of more than 16, whoever keeps writing marks keeps the members from looking, but never the first two stewards.
- When the owner changes the relays, a majority of those being filled may each be silent for up to an hour, and that client begins
  no other refill meanwhile. A lying source can make the change fail, and any source that serves junk without end can keep it going, until it is given again with `--anyway`.
- A flood of junk can push out a live message that came before its key. It is fetched again. If the flood had thousands of keys, the reader reports a gap instead, and history has the message.
  The same goes for a message that came before its author's admission, or during a ban that turns out void.
  A backdated flood under a new key can make a reader list up to 100,000 ids again.
- History that only a minority holds is read through up to 16 MB or 15 s of junk. Beyond that the page says that it is incomplete, so one liar can make the oldest page of a channel slow and incomplete.
  A stock relay that has, or feigns, more events in one second than it can list marks that page too.

### Changing relays

Old relays are retired only when [every scope has been copied from each](../docs/reference/protocol.md#changing-relays), unless the owner says `--anyway`.

- The owner copies every private channel herself, by the text keys that its members lend her. Those open no message. But they show her the times and sizes of what has been said there, and who is mentioned. That ends when one of the channel's stewards is next online, and moves it to new addresses. The app and `moot channels` tell its members of both. A change of file servers takes the same loan.
- One old relay that does not answer, or lists what it does not serve, keeps the former relays from being retired without `--anyway`. They are still read meanwhile.
- So does a rotation that the copier cannot open or place, if a member has [attested](../docs/reference/protocol.md#attestations) to it. All else is still copied. A false attestation counts until its member is purged.
  An earlier owner's rotation needs none, nor does any in a community from before 0.1.0. Those hold the move, and mark reads, until the owner accepts the loss with `moot format accept`.
- Relays see that receipts are published and read, but not whose they are or for which channel.

## Junk

**With relays that have feeds,** a stranger, or an account that was locked out over 15 s ago, costs a member under 1 KB a second over eight relays, and hides no message, key or
control event. That is an average. Each run of a client first takes some junk, by which it notices the flood: under 1 MB if the envelopes have 2 KB, and several MB if they are as large as
relays allow. What exceeds a budget is paid off by a longer pause. Stewards also take up to 16 KB a second at the request address.

- A relay that has lost its disk takes writes under old keys as in time, until 15 s after it has their rotations back. History leaves out a minority of such relays, and reads their refills by the
  lists. If most relays were wiped together, it reads through that junk. It does the same with well-signed messages that a banned account wrote in that time.
- A refill downloads whatever was written under a write key, late or not. It copies no junk, but it copies a banned account's well-signed messages, since it cannot tell which are backdated.
- A relay or a signer who keeps a rotation back can close a write key early, which makes honest messages late. So while junk keeps history to what is in time, or off a few relays, it also asks for the
  present members' envelope keys. That finds all their messages at once if members times epochs is at most 14,400. A larger community [reads through the junk, or asks in batches](bugs/many-epochs.md), and a page that runs out of time
  says that it is incomplete. The request shows relays which envelope keys belong to present members, and so about how many members there are.
- It asks for the keys of those who have left or been removed too, unless they were purged. If one of them has written junk under its own key on most relays, its late messages
  are read only if a list names them, and the page says that it is incomplete. A purge ends that.
- What a former member really said looks the same as what it backdates afterwards, so history shows both, marked as unverified. A reader who pages through that time downloads
  it: without limit after a leave or a kick, up to 32 MB a run after a ban, and as junk after `ban --purge`.
- A follower that returns to relays which have only refilled copies gets its backlog within the budget for late writes, and otherwise reports a gap, which history fills.
- An account that is removed from the community keeps a private channel's write key until that channel rotates. Members queue their messages there until then.

**Relays without feeds** check no proof and close no key, so there a stranger can do what a member can. History is read through the junk, however much there is, and followed channels are read through it
at 8 KB a second from each relay.

**A member can write junk that is in time.** Up to 48 KB a second is simply downloaded. Beyond that, readers get the messages of staff and of the last 300 or more speakers apart, within a second. On a 2 Mbit line that holds from the flood's second second on, or from its fifth if the envelopes are large.
Other messages wait behind the junk, which
is read at 8 KB a second from each relay. Everyone who follows the channel is told, so staff must be following it to hear. Junk under a speaker's own envelope key names them. Junk under any other key names
nobody, and staff can only remove recent joiners until it stops. It stays in history, where readers must page through it.

A member can also flood the request address under the epoch's write key, which delays other members' requests for keys or to leave. The holder of an invite can do the same to that invite's users.
Neither stops requests by other invites.

## Members

A member cannot forge an author, move a message to another channel or community, or sign a control event that counts.
Nobody opens a rotation that a member signs, so a steward has no key to hand over for it.
Replaying an old request neither readmits nor removes anyone. A member can flood, until staff remove them. Stewards
answer each member's requests for keys about once a second, after a burst of 60. Accounts that leave and come back
share one rotation in 38 s, however many there are, and an honest returner may have to wait that long to be let in. Those whose bans were lifted wait up to 12 s, and so do newcomers who get no history.

Nothing proves a message's date. Readers who get it live judge it by their own clocks, but **in history a backdated message
gets round a timeout, a lockdown or slow mode**, and one by a member who left passes for their last words. A ban ends both, and only a purge or the removal of the message hides it.
Such a post notifies nobody while the restriction lasts, and is marked "date unverified". The mark lasts on every device that got the post during the restriction. On other devices it lasts too, unless the restriction's signer has left the staff,
or the post is dated before a lockdown that is over. Its author could by then post and backdate it freely.

Without relays that tell the time, pages are in the order of their authors' clocks. Within a page, a post is still listed below those that its author had seen.

**Doubt folds a post, and does not hide it.** An altered client can post as fast as it likes in slow mode: each run of a reader takes up to two of its posts in an interval, and [marks](../docs/reference/protocol.md#messages) the rest.
A moderator's made-up ban marks its target's posts, and holds back the target's edits, until she is demoted.

A request to join is dated by whoever makes it, so its date never admits anyone. One that claims to be from before its invite
expired waits for approval, which lets the holder of an expired invite fill that invite's share of the queue for a day. Those requests lapse a week after the expiry.
Staff [claim places](../docs/reference/client-policy.md#invites-with-a-limit) on an invite before they admit, so two of them cannot pass its limit together. A place stays taken if its claimant goes offline and its applicant gives up.
Neither sees the other's claim if a small send quorum keeps them apart, or if their quorums share only liars and relays that have yet to be refilled.
A steward still grants a request that was taken back if every relay in its quorum that acknowledged the retraction hides it.
Requests made during a lockdown stay in the queue when it is lifted, but a raider can make a new one, so revoke the raid's invite.

## The removed

From then on it learns nothing, even if it pools its secrets with every other removed account. That covers cohorts that
it made while it was staff, however long ago, those of rotations that lost or were voided, those precomputed before any, and whatever others built
above them. `crates/protocol/tests/keys/secrecy.rs` plays this attacker, and shows it succeeding against a rotator who
does not track makers.

- With its old keys it can write a message dated before its removal. Nobody shows that as new. Someone who first fetches it
  as history cannot tell it from what the account really said then, so both are marked "date unverified". A ban that purges
  hides them all. A demoted or timed-out member, or anyone in a lockdown, can backdate in the same way, and gets [the same mark](#members).
  A reaction has no place for a mark, so it is left out instead. In a lockdown that is done only if its key or head gives it away.
- If readmitted, it can read the names and topics of its absence, but not the messages from after that rotation.
- It knows the public channels' addresses until a rotation renews them, and can watch their volume or send them [junk](#junk). It knows
  the control address for ever, so clients can ask relays for only what sitting staff published there.
- Someone who was away when it was removed still takes it for what it was. It cannot hide its removal from them under a
  heap of replays, because a client asks each rank of staff for its newest events apart, and a removal of staff comes from a
  senior. That holds for the seven highest ranks in use; any lower ones share one question.
- With a live invite it can crowd out that invite's other users, but nobody else.
- It can send events that wait for parents. A client that has caught up drops those once there are a few hundred.
  Staff events that these push out are fetched again.

## Hostile staff

| Attack | Answer |
| --- | --- |
| Backdate an action to before their demotion | It is void unless the demotion, or a senior's rotation, had already seen it |
| Backdate an action to escape an undo | A device that was caught up after that date goes by when the action arrived. One that was not relies on what it or the owner signed in between, and otherwise lists the action as possibly backdated. Two minutes' backdating passes |
| Sign two histories, or race rotations | Both are folded, every client picks the same epoch, and one that leaves a removal out cannot be sent under |
| Withhold a parent, or bury clients in void events | The wait is one search for each term, and the memory is bounded for each signer. A rotation whose parent is withheld holds messages if fewer than seven relays answer, or if its signer may demote. A senior's steward rotates past it after 10 s, and demotes its signer the third time. With no such steward online, or if it rests on an event by other present or former staff, it **holds messages until a senior demotes its signer** ([why](bugs/withheld-parent.md)). Members are shown who signed it |
| Cite a past that only those online were shown | Returners queue their messages until they have it. A steward supplies it, and whoever ends that term publishes it |
| Keep adding events that only a search finds | One signer holds messages for some sixteen searches. With help from other staff, or by appointing some, they **hold messages** until a senior ends their terms, which waits about 15 s for it |
| Pile thousands of events onto one account or field | Each costs in proportion to the pile, so **every later newcomer folds more slowly**: about 12 s for the worst 4,000 [measured](ordering-concurrent-edits.md#terms-under-attack) |
| Leave a gap in the log, or keep rotating without publishing the keys | A gap adds up to 30 s to a page of history. Such rotations add up to 10 s to a page, and **hold sends up** until a senior's steward demotes their signer, which it does at the third. While a member cannot open some epoch that counts, or follow a link to it, the pages from the time when it was current say that they are incomplete |
| Give two halves different keys | A rotation commits to one key. Those given another know it at once, and by whom |
| Give some members rubbish | They ask, are delivered the key, and the cohorts above them are replaced |
| Leave a senior out | They ask and are delivered the key, and a steward who is left out rotates |
| Leave a removed account in | Stewards compare the cohorts with the roster, and rotate |
| Keep rotating without a ban, to put its lockout off | A removal waits for at most one more batch |
| Once demoted, have relays delete their events (NIP-09) | Our relay ignores the request. For stock relays, whoever ended the term has copied them under their own key. If that client went offline before it finished, a newcomer who finds the gap tells the stewards, and waits for one to copy them |
| Hide a ban of their own from those who were away, under junk or a heap in one second | That is no more than not publishing it. Whoever holds it hands it round, and the next steward cites it |
| Mark the log as packed, over a junior's ban that nothing cites | The mark is believed only if its signer could as well lift the ban, and let its target into any private channel. Those who were away then miss that ban until one of the first two stewards next connects, [finds it](../docs/reference/client-policy.md#buried-removals-and-rotations) and cites it |
| Withhold key pieces, or publish malformed or endless ones | Loading is bounded, and a steward rotates from what it has, or from nothing |
| Pass off their cohorts as someone else's | A cohort is reused only if its maker signed it |
| Copy the header of an epoch that they cannot open, and ask for "their" key | The header has a proof that names the signer and the scope, and only the epoch's secret can make one |
| Break the chain of text keys | The next honest rotator who knows the older keys mends it |

- **The comparison with the roster believes what cohorts say.** A rotator who hides a removed account
  behind another member's name passes it until that member complains, and one who makes the forest too large to load passes it until the next rotation. Removing the rotator ends that too.

One corner of the rules needs no malice. If two seniors end one term at once, an admission that only one of them had seen is
void, yet an epoch made after that one alone stays sendable. The account is off the roster but holds the key, so clients queue their messages until
a steward rotates, which one that is online does within seconds.

Some lesser things remain. If a rotation moved the addresses and then turned out void, history finds it among the rotations of former staff.
Stewards also cite it, so that its signer cannot have it deleted once one of them has seen it. They do the same for a channel whose making turned out void. A change of relays copies it even if none saw that.
Those who send under it publish it too, in their [attestations](../docs/reference/protocol.md#attestations). If it cannot be opened and someone has attested to it, the pages from that time are marked as incomplete.
Any member can attest falsely to a rotation that staff made up, and that counts until the member is purged. So can its signer.
In a community of over 1,000, or one older than attestations, former staff can have the pages from their own term marked for good by burying their rotations in junk, and they can also mark a page with an envelope that names a made-up rotation. Senders who are online seal those messages again. There a change of relays or a refill copies what names a void rotation that the copier cannot open. After 4 MiB of such envelopes and junk, a member who is no steward first copies all else, and then goes on at 48 KiB a second. So a flood can delay that copy until the last holder has gone. A member whom a void ban left out of a
rotation is never given its key, because the ban may yet come to count ([why](messages-under-a-void-rotation.md)).
Four of the staff together can crowd out an equal's newest events until a steward is online, though [not their rotations](bugs/crowded-out.md), unless with real rotations of their own. A rotator who grinds 2^48 hashes can make two
epochs that readers confuse, until the next rotation.

On stock relays, staff can hide a rotation of their own under [a long burst](bugs/long-burst-of-rotations.md) from a member to whom it was not pushed. If she knows of a kick or a ban that awaits one, she waits.
A relay that takes no old dates is refilled without the attestations of old rotations.

## Checkpoints

| Who | Can | Cannot |
| --- | --- | --- |
| A hostile voucher | Invent members, bans and settings, and bring back former staff or the owner's earlier file servers. Have her post in public channels under a key of his choice, which removed accounts may hold and members may lack | Forge a message, read a direct or private one, change the owner or the relays, or have her device erase anything. Stay unnamed once she has verified: she holds his signed manifest |
| The same, by objecting to the others | Make newcomers read the whole log | Do so while the owner offers a checkpoint |
| A removed voucher | The same, if her whole quorum hides the new warrant | Otherwise be believed |
| Anyone with a staff role, even a badge | Spoil each checkpoint with one event, until he is demoted. Joins are then as slow as without checkpoints | Stay unnamed: the vouchers' stewards log who it was |
| Sitting staff | Backdate an event so that it passes for part of the checkpoint. She misses it until other staff cite it, or she has verified | |

## Files

| Who | Can | Cannot |
| --- | --- | --- |
| A server | See IP addresses, times and padded sizes, and so who sent a file and who read it: thumbnails are fetched as a post comes into view. Guess a well-known file from its size. Lose a file, or say that it has one and not keep it | Read or alter one, learn its name or type, or link uploads by their keys. One that is also a relay sees the community's write key |
| An author | Claim any name, type and size, name a file that does not exist, and make each reader fetch 256 KiB for each picture in view | Choose where readers connect, give two readers different bytes, or have anything run or be written outside the chosen folder |
| Staff | Hide a post, and with it its files | Delete a file from a server |
| The removed | Fetch the files of posts that they could read, for as long as the servers keep them | Open any later file |
| Whoever has a scope's text keys: a member without its history, or the owner by a loan | See when files were sent there, and their hashes and padded sizes, in their [notes](../docs/reference/files.md#notes) | Open one, or learn from a note who sent it |
| The owner | List a server of her own, and so see members' addresses, as with a relay | |
| A stranger | Fill a relay's quota for files from many addresses, unless it [carries only some communities](../docs/reference/passes.md) | Stop chat that way |

A server that only says that it has files is caught by spot checks, which can take long to hit one among many.

## Member roles

| Who | Can |
| --- | --- |
| Anyone who ever had an invite | See which pseudonyms hold each role, which roles are open, and when a moderator mentioned everyone or a role in which channel. Not the role's name, or which role was mentioned |
| Any member | See who holds each role, by name, and when they picked it or were given it. **Read an open role's channels, with their history**, by picking it. Flood the mentions of a mentionable role's holders, who are then told of a gap, until staff switch that off |
| A holder, while none of the role's staff is online | Deal its keys again each time that they pick it, about every two minutes if it is open. Holders who are dealt rubbish make another key: within seconds if they write, and otherwise within about a second for each holder |
| A role's managers | Give it to themselves, which the log shows. Staff below that rank can do nothing to it or its channels but moderate there |
| A rogue manager | Open a role. Whoever picks it meanwhile is admitted by an honest steward, and keeps it until the opening is undone |
| Staff who may edit roles but not channels | Hide the channels of a role that they manage, by deleting it. An undo restores them |
| A holder | Be first to make its next key after a removal or an admission, and make rubbish, which stops its channels until another holder writes. After a removal that can also cost the relays 128 bytes for each holder |
| Someone who gives a role up | Read on [until its next key](../docs/reference/roles.md#keys). If staff take it, nothing more is sealed under the old one |
| A holder who has just lost the right to post | Backdate a post into history, where it is marked as unverified |

## Filters

| Who | Can |
| --- | --- |
| Anyone who ever had an invite | See the limits, the exempt roles, when entries were added and how long each is, and whose posts were removed for which times. Not an entry's text |
| Any member | Read the lists, and so choose another word, another domain or a redirect. Vary a link, or a text that has none, to get past the limit on repeats. Put a blocked word in her name or in a picture |
| An altered client | Have each reader show as many repeats as the limit allows, twice over if it backdates some. Date a flood over 30 s back, so that readers fold it and no steward acts. Spread its dates, so that those who fetch it later do not fold it: a blocked domain still does |
| A relay | Hold back a member's posts and deliver them together, so that a reader folds honest repeats or mentions. It cannot get her timed out with old posts |
| A rogue moderator | Block a common word, which stops members' posts that have it and folds earlier ones until an undo. No list slows a reader: matching takes time in proportion to the text |
| Whoever has an open invite | Set off the automatic lockdown, if staff have turned that on |
| A steward that may time out flooders | Keep every post of the channels that it can read. Relays see that its connection listens to all of them |

## Direct messages

A conversation's key needs the secret of one of its two members, and also the community's current key. So a removed member can read nothing that is sealed after the rotation, even here.

- **Members can see that someone has been sent a note,** and when, but not by whom. A conversation takes at most about one a day from each device, and none while it is answered.
- **Staff cannot moderate it.** Any member can send a request to everyone. A client keeps 100, and a crowd of accounts can push an honest one onto later pages, which are fetched when asked for. A ban takes back an account's requests. A kick or a leave does not, and an altered client can then still backdate one, which notifies nobody if its sender was kicked.
- **Nobody else can refill or move it.** It is back on the relays once one of the two has been online with a device that has it. An unanswered request is kept only by its sender.
  After a change of relays or their wipe, a page from before it counts as incomplete until one of the two has fetched it from the old relays, or each has been online with a device from before then. Blocks travel in the same way, and until then a new device holds the requests of all who were members before, unless its member goes on without her blocks. A wipe of a stock relay is seen only once staff have recorded it. The other learns of that return.
  Nobody knows how many devices there were, so the page goes on warning, without counting as incomplete, that it may lack what a device sent that has not been back.
  Its files are copied only by the two, while the old servers run.

## Reports

- **A sender can spoil the proof,** by having the relays delete the envelope or by dating it far from the post, before anyone reports it. The report is then unproven. A sender can also delete a reported file from the servers.
- Any of the staff can dismiss any case that they can read, under their own name. After a demotion they can backdate that for the reports that they had seen, until they are banned or a senior reopens those.
- A flood buries nothing, but makes each reading name every account's key to the relays. Refills and moves copy a member's junk along with the reports.

## Notifications

- **A ring proves no post.** An altered client can ring for a post that it never sent, or that readers would fold. A member who is timed out can too. That is at most three sounds in a night, and no words of theirs but their name.
- **The banned ring nobody** from 15 s after the rotation that locks them out, at each watcher that has the gate. The device shows nothing of theirs by name once its app has been opened since.
- Former staff hold an old herald. If they hand it to a key of their own before honest staff have handed it on, they decide who rings a device until its app is next opened.
- A member can ring with junk under made-up keys. The device stays silent, but mentions by those with whom it has no open conversation then arrive at one an hour.
- A watcher can withhold, delay or repeat a push, or send junk. It cannot forge a notice or have the others drop a real one. Under a passphrase the device cannot tell junk, and sounds for it up to three times.
- Anyone can give a relay an endpoint. The relay posts only to [listed hosts at public addresses](../docs/reference/relay.md#notifications).

## Browsers

| A browser's limit | What follows |
| --- | --- |
| It may evict a site's storage, and may refuse the request not to | Without a backup or a second device the account is lost. The app presses for one. A tab that is open at the time stops, and offers to save one |
| It buffers a whole WebSocket message before a page sees any of it | One relay can exhaust the tab's memory. Nothing stored is lost, but the tab can be kept from working until the owner drops that relay |
| It shows no identity of files | A profile that is restored from a copy passes for the original, and can send queued work that was cancelled after the copy |
| It hides a relay's document and `Date` unless the relay allows them by CORS, as ours does | Such a relay is used as a stock one. Where only its `Date` is hidden, the site's host tells the time |
| It shares memory between threads only if the host sets headers, which many static hosts cannot | The client has one thread. Long work, such as a new key for a very large community, holds up that member's chat |
| Any script in the page can read its storage | Only the content security policy stands between a bug that runs a member's text and the key. In `moot app` the key is in another process |

Another user can listen on the app's port while the app is not running, which [nothing of ours can prevent](bugs/open-tab-gives-the-passphrase.md#what-is-left-has-no-fix). If your browser goes there then, by an old
link or a typed address, their page runs at the app's origin. It can read and change what the browser stores for the app, which is only
preferences, and it can imitate the app and ask for your passphrase. `moot app` is unlocked only at the terminal, so a page that asks you to unlock it is false. Open the app by the link that `moot app` prints. That link
gives the token to nothing that they left behind, whether a service worker, a cached page or script, or a tab that is still open.
A tab of the app that stays open talks only to the process that it first reached, and loads no script afterwards. When that process stops, the tab leaves the port, so reloading it is safe. 
The app runs at a `blob:` address, which only the browser's memory can answer, so a restored tab, a bookmark and the Back button are safe too. That needs shared workers with `extendedLifetime`. **In a browser without them, those three are like an old link.**
This is tested in Chromium only. The token itself cannot export your key: a backup is written to a file that only you can read, and the code that links a device is printed in the terminal.

## The arguments for the assumptions

Two pages have [the arguments](bugs-said-to-have-no-fix.md) and [a second attempt to refute them](bugs-said-to-have-no-fix-again.md).
These are [the assumptions](../docs/security/threat-model.md#what-no-client-can-tell-apart), each with its own argument:

- Until seven relays have confirmed a rotation, [one honest holder answers](bugs/slow-holders.md) a sender within 2 s of a quorum.
- A steward who rotates [reaches one honest relay](bugs/steward-rotates-past-a-ban.md) that has each saved removal.
- Relays that lost a removal [show a sign of it](bugs/restore-loses-two-bans.md#what-is-left).
- Of the relays that answer a sender, one that saved the newest removal still has it, or shows that it may not. Ours shows that unless [its notes](notes-outside-the-folder.md) were rolled back too, or it has none. A stock one shows it only while it lacks the start of the log. See [the argument](bugs/replayed-relay-vouches.md).
- An owner who [confirms a loss](the-owner-is-asked.md) has every removal on that device.
- A new device's [link](bugs/old-link-old-key.md) names relays of which enough are honest and know of the last move.
- On stock relays, a rotation's signer does not [bury it](bugs/long-burst-of-rotations.md) under a long burst of her own.
- An epoch is after a removal only if its rotation has that removal in its past. See [the argument](bugs/dealt-keys-outlive-a-ban.md).
- A [leave](bugs/leaver-reads-on.md) ends reading at the next rotation, which needs a steward.
- On a shared computer, the member opens the app only by the link that this run printed. See [the argument](bugs/open-tab-gives-the-passphrase.md).
- One relay that acknowledged a post [keeps its store](bugs/majority-restored-while-the-third-was-down.md) until the post is tallied.
- A wiped stock relay is [seen empty by staff](bugs/emptied-relays-answer-is-final.md#what-is-left), or its posts were tallied or copied back.
- A relay that is put back [shows it](bugs/restored-public-channel-passes-for-whole.md#why-the-rest-stays), or a device that tallied its posts returns.
- Clocks are [within 2 s](bugs/order-without-date.md#across-the-edge-of-a-page), or an answer can be on an earlier page than its question.
- A post [reaches its relays](a-verdict-right-both-ways.md#what-an-early-tally-risks) before its date is tallied, or a steward meets it as it comes.
- A relay in reach [answers within 8 s](bugs/page-leaves-two-slow-relays.md), or no acknowledgement was false.
- An honest new relay is among those that [acknowledge a move's copies](attacks-on-lanes-copies-and-reports.md#limits-that-were-confirmed).
- A device of one of a conversation's two members [comes online](bugs/dm-left-behind-by-a-move.md) while its old relays last.
- A file from an earlier release, which has no [note](file-notes.md), is copied by an honest member who can read its post.
- Where no relay tells the time, senders' clocks are [within 15 minutes](other-peoples-relays.md#what-is-left).
- A post is kept from when the app shows it as queued. See [the argument](bugs/offline-file-is-never-sent.md).
- What staff hide is [shown again within 30 days](what-a-disk-loses-and-keeps.md#an-undo), or a relay still has it.
- A cancellation has reached a relay before the disk is [rolled back](bugs/restored-home-runs-withdrawn-work.md).
- If a device has no record of sending a post, [a relay in reach](work-that-has-waited.md) has any copy that it sent.
- The device that was given `moot name` [has connected since](bugs/renamed-on-one-device.md), and a relay tells the time.
- A choice has reached a relay or another device before its disk is lost. See [the argument](bugs/two-devices-block-twice.md).
- A restriction hides what is dated after [a merge that confirms it](bugs/unconfirmed-lockdown-shows-posts.md).
- Any ban that counts may be a raider's. See [the argument](bugs/made-up-ban-closes-an-invite.md).
- A device [runs for a moment](what-a-disk-loses-and-keeps.md#a-kill) after it hears of a deletion, and for 10 s after an edit.
- A name after an `@` is that of [a present or former member](what-a-disk-loses-and-keeps.md#names) who was not purged.
