# Catching up without a clock

**The problem.** A returner has missed 200 epochs and 10,000 bans, and has 2 s and 3 MB. One enveloped ban is about 900
bytes, so the loose events are 9 MB from one relay, and walking back by parents is a round trip each.

## The options

These were settled by arithmetic before any code, and only the last was built.

| | Why not |
| --- | --- |
| Ask for everything `since` the last visit | Relays sort by a date that the publisher chooses, so a wrong clock hides an event. Refilled relays redate everything |
| A pack with each rotation, linked by hash, as first designed | A round trip a pack unless they are also indexed. A community with many joins and no bans never packs. And someone who left just after the first 40,000 admissions would download them all again, in the first rotation's pack |
| Index by depth in the graph | One event is 200 bytes and another 30 KB, so a bucket is either too small for one or too large for the other |
| **Index by offset**: an event's size plus the greatest offset of its parents | |

An offset is a pure function of the log, and measures the thing that costs: bytes. A client asks for the 16 KB buckets from
its own frontier upwards, all at once, first the packs and then the loose events after them. It lists ids on every relay and
fetches each pack from one, so a relay that truncates or serves an old view costs nothing but its own answer. Packs are plain
containers of signed events, so nobody has to trust them, and stewards make one whenever 128 events have gathered.

In `returners.toml` that comes to 2.76 MB, most of it signatures and keys in base64.

## Where a return's time went

The p99 was 2.2 s against a limit of 2. We logged every frame of a returner with its thread's CPU time, and found two waits
that nothing required.

- **The key came last**, in four to six round trips, one for each piece on the way down the cohorts. Code to fetch those
  pieces during the packs existed, but had done nothing since the keyring began to refuse rotations that are not placed. No
  test noticed; now one does. It also has to follow the *newest* waiting rotation, since a liar's old one often arrives first.
- **The processor waited for the first pack.** Eight relays send the packs at once, each newest first. Now a pack's
  signatures are checked as it arrives, and only folding waits for its turn. Every signature is still checked.

| `catch_up_p99_s`, alternately on 32 idle cores | | | |
| --- | --- | --- | --- |
| Before, 49a99c5 | 2.16 | 2.29 | 2.26 |
| After, 64da271 | 1.42 | 1.78 | 1.72 |

A first join did not change (2.5 to 3.0 s in both), nor did the CPU or the bytes. One return of 1.2 s now spends 0.08 s loading
its log, 0.11 connecting, 0.24 finding the gap and listing packs, 0.64 checking and folding, and 0.14 on the loose events.

| Not built | Why not |
| --- | --- |
| Skip the signature of an event that a later one by its signer has in its past | Signatures are 37% of the work, but an id leaves them out. A packer could put rubbish in their place, which the returner would accept and pack for others. And a signer could make an event that only those who hold the later one accept |
| Fetch the loose events during the packs | Saves two round trips, but where the packs end is not known until they are read, and a loose event is five times the size |
| Name a signer's grant in a pack by a prefix | 65 of a ban's 170 bytes there are its signer and grant, when 200 moderators take turns. It would save about 0.7 MB, but a pack could no longer be read, or checked, before those that it follows. By arithmetic a return late in Tidewater's wave stays over 3 MB without it, and a join about 8 |

## What an overloaded client downloaded twice

Traced on too few cores, joiners fetched up to 1.6 MB of packs again and 2.2 MB of loose events that packs had already brought.
A client that had not run for seconds found its deadlines past, and blamed the relays for answers that lay unread in its
sockets. Now whoever comes 30 ms late to such a deadline reads once more first. Our first fix, to repeat the search for packs if
some were stashed, missed the case where the newest were the unread ones, and would have let a liar prolong it. On a starved
machine a return in `returners.toml` still took up to 3.2 MB, so some is still fetched twice.

## The reader who downloaded three to six copies

We had guessed at returners, and then at their lists of packs. Counting by member showed **stewards**. One that starts loads
3,700 key pieces, and asked one relay for them in hundreds of searches. Those queued behind each other there, were taken for
unanswered, and were then listed by all eight relays: 300 KB of ids, which the figure sets against a few hundred messages. Now
one such search runs at a time, and a relay that lacks many pieces is passed over for the next before all are asked.

| `download_amplification_max` | Before | At 213d55f, one run each |
| --- | --- | --- |
| `returners` | 1.7 to 4.2 | 1.49 |
| `log-10000` | 2.9 | 1.36 |
| `members-400000` | 6.5 | 1.34 |

The figure is as it was, and still counts lists of packs and pieces as chat.

## Texts went inline

The design kept names and reasons apart from control events, by hash. That is a second thing to publish, fetch, refill and
lose. An inline ciphertext is just as opaque to the fold, so we did that. The price is that every member downloads every
reason, and that a text cannot be taken out of the log.

## Wrong guesses

- **That every gap deserves the same search.** A parent 60 ms late sent every client's 512-bucket question to all eight
  relays, and under load parents are often 60 ms late. That was the first collapse of `steady.toml`. A client that is caught
  up now walks by id first.
- **That the newest events show whether we are behind.** Someone who is banned can bury their ban under replays. See the
  [review](hostile-review-of-the-protocol.md).
- **That messages can be shown while the log is still being read.** The simulator showed a returner a banned account's post
  a moment before it folded the ban.
- **That our own clock deserves a vote.** Envelopes need dates, so clients correct their clocks by the relays' `Date` headers.
  One wrong clock and one lying relay outvoted two honest ones, and messages were saved where no follower looked.
