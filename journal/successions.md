# Successions

An owner who lost her key lost the community, and a thief of it kept the community for good. [The protocol](../docs/reference/protocol.md#successions) has the rules that end this.

## Decisions

- **In the fold, owners became terms.** The genesis and each succession are grants whose state the line decides, and the cases for the owner went away. The other way was to fold again from the start with the line fixed. That is simpler, but an epoch's audience is the fold
  of its own past, in which the thief *was* the owner. His epochs would have counted as never authorised, and what members said under them would be lost to new devices.
- **The recovery key is in the genesis's header**, not in a new kind of genesis, so nothing that makes or matches one changed. An edit could not name it, since a thief can sign a rival edit with the same parents.
- **The paper also opens the founder's secret.** The first draft sealed only the request key to it. But an owner who loses her key often has no staff, and members hand out no keys, so she would have owned a community whose channels she could not even name. The price is that
  the paper reads whatever the founder can, with no trace in the log.
- **The bans are in the succession.** As a second event they would let a steward rotate in between, and give the thief the new key.
- **It comes live among the rotations, and is asked for apart.** We first added the recovery key to the owner's tier, guessing that this cost only 32 bytes. But a full page by one of two authors is listed again for the other, which put a
  round trip on every start (60 ticks to send against 50), and a joiner opened the tier twice (217 requests against 201).
- **The device keeps the paper until it has been shown.** Held only in memory, a closed window would have lost it for good, and with it any hand-over.
- There is no timer, since relays control clocks. Guardians would be one more tail, with a list of keys and a threshold.

## What a second model's review found

| Finding | Answer |
| --- | --- |
| The founder's events name no grant, so the client's code for former staff passed over a replaced founder: his void rotations were not looked for, and did not mark pages. An heir's waiting events were taken for former staff's | `Authority::grant_of`, `is_in_force` and `all_appointments`, used in each such place |
| A forgotten paper stayed in SQLite's write-ahead log, sealed under the very key that a thief takes | Freed pages are zeroed, and that deletion empties the log |
| After a restart an unsaved succession went out under the heir's key, where moved members do not look | The recovery key is kept until the relays have it |
| Bans beyond 400 were cut in silence, and guests who came in on the thief's relays stayed | The heir's client bans them as it learns of them |
| Members of any void invite were banned, though it had fallen in some old race | Only invites that fell with a thief count |
| The heir chose blind, and could not choose again | A trial on a copy of the fold shows who comes back. A second succession corrects the first |
| Naming the genesis left a community with no relays | Refused |
| A banned founder stayed in the filter that a flood narrows reading to | He is dropped with the link's other names |
| `moot relays key` and the check of a new relay used the founder's key | They use the owner's |
| `moot create` wrote the paper to standard error only | It is on standard output |
| Later: an heir whose succession had lost to a rival was called the owner. The first fix was in the command line alone | The client reads the relays once more after saving, and fails the task. So the app and bots are told too |

Not done: the paper opens only the founder's key. Each heir could seal her own to the recovery key, but the paper would then be every owner's account.

## Tests that the new genesis moved

A longer genesis changes every key and id of a test's community. That showed these.

| Test | Cause | Change |
| --- | --- | --- |
| A rotation behind a page on a slow line | 16 events in one second came four times from each stock relay: the page, that page again from its last second, the second alone, and its halves. The start filled the line for 40 s with either set of keys | A second that fills a relay's page is halved at once: two copies |
| A start beside one relay that ends pages early | Doing without a relay needs the others as witnesses, which were asked only once read: 60 ticks | They are asked at the start, at a free priority: 50 ticks. The test still rests on which relay is asked for an envelope, since that costs it a round trip too |
| A lockout by stewards whose answers take 5 s: 74.5 s, against 56.5 s with the old keys | Two of the three had drawn a lying primary. It dropped one moderator's bans, a conviction took six authors, and a steward signs nothing across a gap. They stayed on it for a minute | For staff, any two dropped control events convict: 65 s. A restart also spent three round trips asking who holds a rotation before it had read the log. That now waits: 57.5 s |
| Two tests of a first page beside a late relay | The request for successions had the priority of history, and a connection takes one of each | It has that of late chat |
| The requests of a reconnection, 114 against 106 | Each connection asked for successions | A later one asks only if two envelopes came among the rotations meanwhile, which is what burying takes. Asking after one still cost an idle member 8 requests |

An idle minute in a ban wave costs 402,168 bytes in and 2,784 out, with and without all this (`hostile::costs`). A start costs one more request and 64 bytes for each relay.
