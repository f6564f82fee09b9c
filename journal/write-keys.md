# Keeping junk out with write keys

## The problem, and how we knew

Anyone who knows an address can publish there, and a relay knows them all. An independent review flooded every address that a member reads, and the member
downloaded 36 KB a second more. Junk left at every address ever used took a new device from 72 KB to 3.0 MB. A refill copied 100 junk events of 100. And a member could
flood a channel with junk that named nobody. The relay could already filter on [write keys](../docs/reference/feeds.md#write-keys), but the client did not use them.

## When to name the keys

| Option | Cost | |
| --- | --- | --- |
| Always | At each rotation every member replaces its chat and mention feeds on eight relays, twice, and lists a gap on each. A second feed must look for late writes | Not built |
| Once junk has turned up, and back again when it stops | Widening a filter lists everything that it matches again, and fetches the old junk first | Not built |
| Once junk has turned up, for the rest of the run | A one-off download of junk. Each message carries its 32-byte key, which a feed with one key would leave out | Chosen |

These were compared by reasoning, not measured. Rotations are already the worst moments for the p99, and the third option adds nothing to them in a community that nobody floods.
During a ban wave the first would name two keys most of the time, and so lose its saving too. The price is that a message grows by 96 bytes for its readers: 64 of proof and 32 of key.

History works the same way, in three steps: no keys, all keys, and then only what was in time.

## What closes a key

It is the event address of the replacing rotation. The relay closes a key 15 s after the first envelope at that address, so an address that members could derive
beforehand would let any of them stop the chat. Only the rotation's signer knows its id in advance, until some relay is given it.

## Messages that are late, or on a relay that is left out

An independent review hid messages in two ways. In `closed_early` a liar keeps a rotation back and closes the key with its address, so honest messages are late. A banned account's junk then
keeps readers to what is in time, and `moot read` exited 0 without the message. In `heap_on_the_only_holders` the three relays that hold a message miss a ban, so junk is in time there and history left them out.

| Option | |
| --- | --- |
| Call every page that keeps to what is in time incomplete | Any banned account could make every read fail for good, and the message would stay hidden |
| Read through the junk | The attacker chooses the cost |
| Have a steward list the late messages | It needs a steward online, who reads through the junk |
| Ask for the envelope keys of the present members | Chosen. Nobody else can sign with them, and it answers both attacks |

Only the last was built. It needs a key for each member in each epoch, and one filter takes 900. Beyond that the page asks for the newest and says that it is incomplete, so a large community gets an
honest answer and not always the message. Late messages by authors who have since been removed are still missed without a warning. In the second plot the message is read, but the command still
exits 4, because the three relays were not read in full.

## Replays

A member could flood with other people's real messages in new envelopes. Telling those from news by their ids needs a set that a long history overflows, and checking
that the envelope key is the author's takes a curve operation for each message. Instead the author's signature now covers the envelope's key. That costs no bytes and no extra check.

## Refills

| Option | |
| --- | --- |
| Put each copy in a new envelope under the current key | No code in the reader, but the copies have new ids, so every reader downloads history once more for each refill |
| Close the keys at the end of the refill instead | Whoever floods during the refill is then in time |
| Copy unchanged, and publish lists of the ids | Chosen. Readers look at the lists only after junk has turned up |

A list has the date of its oldest message. With the newest, a page that starts in the middle of a list would never find it.

## A member's flood

The test floods at twice a 2 Mbit line, with eight relays that each keep 32 KB in flight. What failed on the way:

- A second feed for staff and recent speakers was not enough. The main feed's fetches doubled in size on all eight relays together, which put 260 KB on the line at once, and messages came over a
  second late. A flooded stream now fetches one envelope at a time, and its burst went from 128 KB to 16.
- A flooder who was a recent speaker got into that second feed, and filled the line before the first signature had been checked. A key that is on the newest junk from more relays than can lie is now left
  out at once. Its member is still named only on a signature.

One message a second was then sent for 40 s. With junk of 400, 2,000 and 10,000 bytes none took over a second. With 4,000 the second one did, and with 40,000 the third and fourth, because an id does not say how large its
envelope is, and the first fetches are under way before the reader knows. That remains.

The alarm needs junk from more relays than can lie. Otherwise one relay could put every reader on the slower path.

## Results

From the black box, on eight real relays, with 10 KB a second of junk at each address that the member reads:

| Plot | In the first 15 s | Then | A new device, against calm |
| --- | --- | --- | --- |
| `stranger_floods` | 372 KB | 0 B/s | 369 KB against 33 |
| `banned_floods` | 422 KB | 0 B/s | 672 KB against 36 |
| `banned_floods_refilled` | 419 KB | 9 B/s | 814 KB against 38 |
| `stranger_heaps` | | | 718 KB against 62 |

The steady figures are for 20 s in which the flooded streams were paused. Their budgets allowed 768 B/s in the long run, in lumps. A later change of timing put 1,033 B/s into one minute of the test, so they now allow 576, and the test also measures five minutes.

Three fault scenarios were played once each beside the last release, at the same time on a machine that was overloaded. All passed. The p99 was 778 ms against 459 in `member-floods`, 287 against 199 in
`member-forges-and-replays`, and 496 against 291 in `relays-forge`. The newer build had other changes too, and we did not find which of them costs this. Builds without full optimisation missed the limit of 1 s there in most runs.

## Wrong guesses

- We thought that nobody could close a key before its rotation was public. The first relay to be given the rotation can.
- We took a budget for a rate. `banned_floods` first measured 1,206 B/s against budgets of 768, most likely because all eight relays were paused together and so resumed together. Pauses now differ at random.
- Ids were free. A flooded request stream cost 18 KB a second against a budget of 16, and the ids that it announced were not counted. They are now charged when junk pauses the feed.
- We expected chat to be the only open door. `stranger_heaps` still cost 1.8 MB, because a run that has met no junk yet fetches key pieces from any author, and a search had no budget. Such a search now
  begins again for the staff's envelopes alone.
- Messages by removed accounts cannot simply count as junk, because ordinary history is full of them. Each removed author gets 64 KB first.
- Taking the newest 256 keys in the order of the fold let a demoted moderator push the current key out of the filter, with a longer chain of void rotations. Counting epochs now come first.
- A flood first began at 4 KB a second. The scenario `member-floods`, whose junk in chat is only a few KB a second, then broke `delivery` and missed its p99 with 8 s on a very busy machine. We took the slower path for new speakers to be
  part of the cause, since it cost them more than the junk did. A flood now begins at 48 KB a second.
- A reader that was late for a rotation took the new epoch's messages for junk and tightened its budgets, which slowed fetching them again. The tighter budget now waits for junk under a known key.
