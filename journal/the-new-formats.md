# The new formats

Files, threads, pins, direct messages, roles, a recovery key and reports each need new bytes, and two leaks and one stall need some too. They are
settled here together, so that no tag is used twice and each rule is checked against the others. The notation is that of
[the protocol](../docs/reference/protocol.md#encoding). A format moves there when it is built. Until then it is only here.

Nothing that is stored changes its bytes or its verdict. Tag 0 of a message's body keeps its encoding, since ids hash it and outboxes store it.

## All the tags

| Space | Tag | What | Section |
| --- | --- | --- | --- |
| Body | 4 | A post with a thread or files | [Posts](#posts-with-a-thread-or-files) |
| Body | 5 | A report in a direct message | [Reports](#reports) |
| Body, action | 128 to 255 | Framed, for later versions | [Unknown things](#what-a-client-does-not-know) |
| Header | tail 2 | A recovery key | [Successions](#the-recovery-key-and-successions) |
| Header | tail 1 | A rotation that a member dealt | [Dealt rotations](#a-private-channel-without-its-staff) |
| Action | 12 | A succession | [Successions](#the-recovery-key-and-successions) |
| Field | 7, 8 | File servers, the app's URL | [The owner's fields](#the-owners-two-fields) |
| Field | 37, 38, 23 | A role's fields, a channel's posters | [Roles](#roles) |
| Field | 67, 68 | Pinned, report closed | [Pins](#pins), [Reports](#reports) |
| Header | tail 0 | A new request key | [The request key](#the-request-key) |
| Ask | 5, 6, 7 | Sign my deal, report, give or take a role | |
| Place | 35 | Successions | |

These plain tags serve whatever is built before the next release. What is built after it keeps its fields but goes in a frame: action 128 for
an edit with any field that the release lacks, and 129 and up for other actions.

## What a client does not know

Until now an unknown body was junk, and an unknown action or field made its event unreadable, so that everything after it waited for ever and
the member was told nothing.

    later body   = tag of 128 or more, bytes
    later action = tag of 128 or more, bytes

The length makes the rest of the message, and the next entry of a pack, readable. Any other unknown tag stays malformed for ever.

- **A later body** is opened and its signature checked like any other. It is copied by refills and moves, and it is not shown or stored. Beyond an allowance for each author it is junk.
- **A later action** is well formed whatever its bytes are, *in every later version too*. It needs a term with some permission, or the owner, and
  is otherwise void like any other event. It changes nothing in the fold, so the fingerprint is the same with or without it.
- A client **asks for an update** while it holds an authorised later action whose signer is the owner or still has a permission. It names the signer. So a
  member, a badge, a stranger and former staff cannot cause it, and demoting a moderator who does it for fun ends it.
- If the signer is **the present owner**, the client also seals no message and does no steward's work. So a later format that changes who is in, or
  which key is right, must be switched on by one action of the owner's. One that does not, such as pins, needs no switch.

Considered: keeping any undecodable action as raw bytes, which needs no reserved tags. A moderator could then sign junk under a tag that is still free, have it cited, and
leave the version that defines the tag with a malformed event in everybody's past. Also unknown *fields* inside an ordinary edit: two versions could then disagree
on whether the edit is authorised, and so on the timeout beside the unknown field.

## Posts with a thread or files

    body = 04, text, reply_to[20]?, mentions: list of key[32], thread[20]?, files: list of attachment

It is malformed unless it has a thread or a file, so each post has one spelling. At most 10 files. [Files](../docs/reference/files.md) gives the attachment
and the cipher. In every rule it is a post. An edit changes only its text.

`thread` is the id of the **root**, a post of the same channel that has no `thread` itself. The post also goes to `A.tag_16("address/thread", channel, root)`.
That makes 18 addresses with 16 mentions, which is the most. Its edits and deletions go where any post's do. A reader cannot check a root that it lacks, so it
shows the post in a thread whose root is missing.

## The owner's two fields

| Tag | Field | Value | Limits |
| --- | --- | --- | --- |
| 7 | file servers | Plain text, one `http` or `https` URL on each line. Unset or empty means those of the relays that serve files | 16 URLs of 200 bytes |
| 8 | the app's URL | Plain text: what goes before the `#` of an invite | One `https` URL with no user, query or fragment, of at most 200 bytes. Empty means none |

Only the owner sets them. They are plain because a newcomer needs the first before any key, and both are public anyway. A value that breaks its limits reads as unset.

## The request key

Requests were sealed to one key for ever, and every grant handed it on. So anyone who had once been a moderator could read each applicant's name and Nostr identity.

Rule 8 already demands a rotation of the community after every ended term. So the new key rides on that rotation, in its opaque header, and the fold does not change.

The header gains K, the name of a piece and usually one link: 82 bytes. The piece has 36 bytes for each of the staff, and only they fetch it. [The protocol](../docs/reference/protocol.md#the-request-key) has the bytes and the rules.

- Only requests to join, retractions and reports use the current key. The others come from members whom the log names anyway, and must reach a steward who lacks the asker's newest rotation.
- An admission names an identity by its tag under the current key, and a steward looks under every key. So a ban goes on binding, and former staff cannot test a guess against later admissions.
- A stored community with former staff has a stale key, which is itself a reason to rotate.

The price is that an applicant can no longer ask while it is still reading the log.

Considered: an edition for the key. It needs its own duty, turns and repair, and an audit entry, and leaves a window after the rotation. Putting the key in the
invite link: it is stale after the next demotion, and the applicant cannot tell.

Limits: former staff keep what was sealed during their term, and see admissions in the log as any past invitee does. Requests made before the upgrade stay readable to them.

## Private channels' names and topics

The name, topic and category of a private channel are sealed texts under the text key of **that channel's** current epoch, with the same context as before. A sealed text
already names its epoch, so no byte changes. They are sealed only under the conditions for sending there, so someone who has been removed cannot read a later name. A channel is made in the order: admit, rotate, name.

So only its members can rename it. Staff who may edit channels and are not in it see `private-` and the start of its id, and can still add themselves, which the log shows. So does a member who has no key yet.

A stored name stays under the community's key for ever, since the log cannot forget. Sealing it again would hide nothing. Each later change is sealed.

**Rosters stay visible** to anyone who ever had an invite, and the role format cannot help that. Every client must reach the same verdict on a kick from a scope, which depends on
the target's rank. A moderator outside the channel must be able to ban one of its members, and every member must then know that the channel's key is unfit. An admin outside it must be able to add and remove people. And key pieces list their members.
Sealing the lists under the community's text key would shut out past invitees only, and would make verdicts depend on which keys a client holds, which is what
keeps clients agreed. The names in the log are pseudonyms, and the names behind them are sealed.

## A private channel without its staff

After a removal a private channel waits for a rotation, which only its own staff could make. Now any of its members may **deal** the keys, and any steward signs for them.

The dealer and his signature go in the header's tail, so it is an ordinary rotation to everything but rule 1. [The protocol](../docs/reference/protocol.md#dealt-rotations) has the rules. The signature covers the parents, so a moderator cannot move an
old deal past a removal, where it would seem to shut out someone who holds its key. Only a member whose message waits deals, so idle members do nothing. The request waits on the relays, so he and the steward need not be online together.

Considered:
- *Members sign rotations themselves, under their admission.* It needs no steward at all. But a member can sign any number of rival rotations, each of them authorised, and the next ban cites them all. A
  quota makes clients hold different sets, and then one seals under an epoch that another has turned away. "Only staff write the log" is what every bound on it rests on.
- *The steward who bans makes a blind key, mixed with the old one.* It needs no member. But a moderator with one removed account in the channel then holds both halves.

Limit: with no steward online at all the channel still waits, as joining does.

## Pins

Field 67 is followed by `channel[16]`, `message[20]`, and needs moderate. Its value is a number: the Unix second of the post, by which one page finds it, or 0 for not pinned. No text and no
author goes in the log. A client shows the 50 pins of a channel with the greatest numbers, and only posts that it would show anyway. In a private channel the log thus shows that a post of that second was pinned.

## Direct messages

They are built, and [the protocol](../docs/reference/protocol.md#direct-messages) has the format. [Direct messages](direct-messages.md) says where it departs from what was settled here.

The id's set bit makes any code that mistakes it for a channel find an empty roster. A report reveals the id, and staff could then make a channel with it, so a known conversation always wins over a channel.
A member's devices share a list of their own, since a second note, to oneself, would have shown the other members who talks to whom by its timing.

## Roles

**Built.** [The specification](../docs/reference/roles.md) has the format. It departs from this draft in how mentions of everyone travel, which takes field 69: see [member roles](member-roles.md), and [the review](reviewing-member-roles.md) of that and its other departures.

A role is a scope. It reuses the actions and rules of a private channel, with a rank in its id. Stored ids are random, so there is no spare bit, and a fixed start marks the new kind: one stored id in 2^47 has it.

    role    = ff 72 6f 6c 65 00, rank: byte, random[5], 00 00 00 00
    channel = the first 12 bytes of its role, random[4] that are not all zero

The scope of such a channel is its role, so it uses the role's roster and epochs, and an event whose scope is such a channel is malformed. Its addresses and messages still use its own id. Stored private channels stay
their own scopes. A channel for named people is made as today.

- The rank is 1 to 100. Admitting to, kicking from or rotating a role, and editing it or its channels, takes a term of at least that rank, which the event and its grant decide alone. Admitting and kicking need
  the roles permission, and channels too, since a channel can be given to any role later. A dealt rotation needs no rank. A role confers no rank and no permission.
- A role has no epoch until it has a channel. Rule 8 and a sender's fifth duty then apply, so whoever loses it is rotated out. A client that demotes also kicks from the roles, unless told not to.

| Tag | Followed by | Field | Value | Needs |
| --- | --- | --- | --- | --- |
| 32, 35, 36 | `role[16]` | name, colour, deleted | As today, under the community's text key. Rank and permissions are ignored | roles |
| 37 | `role[16]` | open | Flag: members may pick it | roles and channels |
| 38 | `role[16]` | mentionable | Flag | roles |
| 23 | `channel[16]` | posters | Plain: up to 16 role ids in hex, one on each line. Their holders are exempt from "announcement only" | channels |

Ask 07 is `role[16]`, `on`: flag, and its `round` counts the member's removals from that role. A steward who may admits for an open role, and kicks with `left` for any. At most 250 roles are shown.

A post mentions a role by the key `role[16], 16 zero bytes` in `mentions`, and everyone by 32 zero bytes. Holders listen at those mentions addresses. Anyone could make 40,000 members download a post there, so the address of everyone, and of a role that is not mentionable, is read only for the envelope keys of those who may moderate. The others have the budget for junk that mentions have. A reader is notified only if the role is mentionable or the author may moderate, and
by everyone only if the author may moderate. That needs no new body and no new permission bit, which older stored grants would lack.

## The recovery key and successions

[The protocol](../docs/reference/protocol.md#successions) has the bytes and the rules. They were modelled before they were built, and the model wrote the expected outcomes of the 162 histories that the fold is tested with. [Successions](successions.md) has the reasons.

## Reports

    ask 06 = key[24], E[32], sealing, signature[64], comment: text, files: list of attachment

The first four are what the reported message's signature covers, so staff verify it with no chat key. It proves the author, words and channel, and not the date or the context. The comment has at most 2,000 bytes. `files` are the reporter's own uploads of the post's files,
since the author can delete theirs. It is sealed to the current request key, and not while that is stale. A report about staff or from a private channel is sent as a direct message to one of the staff instead, as body 5 with the same fields.

A steward keeps 1,000 reports, and 10 open ones for each reporter. Field 68 is followed by `hash_16("report", the sealed request's member, the message's id)` keyed by the request key that opened it, so the log does not show what was reported. It is a flag, needs moderate, and closes the report.

## The review

Someone who had not written this page reviewed its first draft. All nine findings were taken.

| Finding | Answer |
| --- | --- |
| Wraps of the request key in the header are 15 KB among Tidewater's 231 staff. Every member would download that in a demotion's second, and a joiner 3 MB for past terms | The draft had guessed at 20 staff. The wraps are now a piece that only staff fetch, and staleness is read from the log |
| Anyone can compute a conversation's id, so an admin can make a private channel with it | The id derives from the shared secret, and a conversation wins |
| A deal by an outsider was only unsendable, so any moderator could stop any private channel by winning rule 7 again and again | It is void, by its own past. Bad keys are blamed on the dealer |
| An unknown body is a flood that staff cannot see | It has an allowance, and beyond it is junk that names its author |
| A thief's later action must not halt clients for good | Only the present owner's does |
| Anyone can post to the address of everyone | It is read by author |
| Body 5 was missing from the table | Added |
| 200 conversations exceed the filters that relays are tried with | 100 |
| 0.1.0 stalls on the new bytes | The changelog says that everyone must upgrade |
