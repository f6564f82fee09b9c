# Refilling each relay at its own pace

## The problem, and how we knew

An independent review found three faults in refills. Each is now a test in `hostile/refills.rs`, which failed as follows.

| Fault | Before |
| --- | --- |
| A refill never finishes on a relay that takes few events | At one event a second, 65 of 1,500 messages after 40 minutes |
| A wiped relay gets no chat in a community that has never rotated | 0 of 5 messages |
| A follower is shown a refill's old messages as new | On relays with feeds only |

## Slow relays

Each copy expired after a minute, and a thousand or more were queued at once. So on a slow relay the back of the queue always expired, and the refill began again from the
start. The minute was there because all relays shared one refill, which a slow one would hold up.

| Option | Why not |
| --- | --- |
| A smaller queue, or a longer life for each copy | It only moves the rate below which a refill fails |
| Give up only when the relay takes nothing for a minute, and keep one shared refill | A liar that takes one copy a minute would stop all other refills for ever. Even before, one silent relay delayed another's refill, which is the fourth test |
| **The same, with a refill for each relay** | Chosen |

The cost is that a steward downloads each envelope once for each relay that it fills. It already uploaded each that often. We did not measure this.
The packs that it makes from its own disk are shared between the refills, or readers would download one set from each relay.

## Never rotated

A steward took a relay without the genesis to have lost everything. Until the first rotation the genesis is also the current epoch, so members had passed it on
before the steward looked. The steward now looks for the owner's first list of relays in that case. Passing on a rotation's past would have caused the same fault in any young
community, so it leaves the genesis out.

## Old messages

A feed sends what arrives, whatever its date. Putting a `since` in the stream's filter was the obvious fix, but it is one date for all channels, and lowering it makes the pool
list everything again. So the client drops what is dated before it began to follow that address. The pool also opens each feed from the earliest date that any of its addresses
needs, which saves most of the download. A client that has run for long, and opened a channel lately, still downloads and drops that channel's messages since it started.

The first version trusted the time at which following began. The frame fuzzer failed on five seeds of 24: if that time was in the future, every live message was dropped.
Now nothing recent is ever dropped, and nothing at all unless most relays tell the time.
