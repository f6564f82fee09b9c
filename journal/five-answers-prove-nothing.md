# Five answers prove nothing

## The problem

An independent review with real processes found two faults with one cause: the client believed whichever relays answered first, and
liars are the quickest.

- **`stale_on_start`.** Two honest relays were down for a ban, and three liars acknowledged it and threw it away. Later a member started
  `moot send`. The three relays that held the ban were 100 ms further away, so the first five answers were the two that had missed it and
  the three liars. The member sealed under the old key, and the banned account read the message. `moot ban` had said "locked out".
- **`liars_first`.** A sender lost its five honest relays just as it sent. The outbox let a message go once "a majority, or all in reach"
  had acknowledged it, and all in reach were the three liars.

Both became tests on the virtual clock (`crates/lab/tests/hostile/sending.rs`). There the first fault also showed after a reconnection,
and after a suspension that left the connections open.

## The wait

After a start, the loss of a quorum or a suspension of 8 s, the client seals and signs nothing until every relay that is connected or
connecting has answered, or until 2 s after a quorum had (`first_answers.rs`). Only that was built. These were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Delay "caught up" by the existing 1 s wait for slow relays | It delays reading too. It counts from each relay's own connection attempt, and does not cover a suspension |
| Wait whenever any one relay reconnects | A relay could then delay every message, by reconnecting and saying nothing. A test holds three silent relays to one delay of 2 s |
| Wait whenever the relays' last answers are over 8 s old | With one stalling relay, every first message after a quiet minute would take 2 s |
| Count the 2 s from the start | On a line where connecting takes 2.5 s there would be no wait at all |

The cost: while a relay accepts connections and says nothing, every short command takes 2 s longer.

## What "locked out" means

A sender hears from a quorum of 5 of 8. Three of them may lie, so the lockout is certain only if at most one honest relay lacks the rotation:
7 must have confirmed it. An acknowledgement counts as well as a listing, since a relay that acknowledges either holds the event or is one of the
three. Counting only listings would let two relays that discard everything prevent the claim for ever. In the plot, `moot ban` now reports 6 of 8.

About eight members used to check each new rotation, once. If they were offline, or a relay refused it just then, nobody offered it again on
that connection. Now staff check at once, every member checks after a delay that grows with the community, and each goes on at growing
intervals (`rotation_reach.rs`).

## Keeping a saved message

A message now needs a quorum's acknowledgements at least. That alone was not enough: a message was also given up after three more sealings, so four
short outages in a row still lost it. A sealing now counts only if enough relays were heard from after it. Without any limit, five relays
that refuse a message would have it sent to the other three for ever.

The first test of that passed with the fix removed. It broke the connections when a liar next received an event, and that was usually a steward's
announcement and not the message. It now runs with no steward.

## Still open

This is how things stood then. The [known issues](../README.md#known-issues) are the bugs that are open now, and the [threat model](../docs/security/threat-model.md) has the limits that remain.

- A community that sets `send_quorum` to 3 lets a message go when only three relays are in reach and all have acknowledged it.
- Members pass on the rotation, but not its past or its keys. Those reach a relay from the signer, or from a steward's refill.
