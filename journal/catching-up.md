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

In `returners.toml` that comes to 2.76 MB, most of it signatures and keys in base64. The time is mostly the 10,000 signature
checks ([performance](../docs/performance.md)).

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
