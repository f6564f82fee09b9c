# One gate for what leaves the disk

## The problem

An event of ours is in the fold as soon as it is signed, since the next must cite it. It may then be withheld, delayed or discarded. Fourteen places made envelopes from the fold, and only the signer and two others asked whether the event could go.
Three stories on real processes came of that: [two overtaken bans](bugs/overtaken-ban-leaves-the-disk.md) and [a post under an unpublished key](bugs/post-under-a-key-that-no-relay-has.md).

## The options

| | |
| --- | --- |
| Ask "is it delayed?" at each place | Not enough. A copy stays on offer for a minute, so one that was made before the delay goes out at the next connection |
| Keep the key of an unpublished rotation out of the keyring | It would stop every kind of sealing at once. But a founder needs her key before any relay is in reach, and a rotation needs its predecessor's. Not built |
| Publish nothing after a decision until a relay has it | A ban for each round trip, and a gap between a demotion and its rotation in which everyone's sends wait. Kept only for a rotation that follows an earlier, unanswered decision |
| **Only the signer publishes what no relay has** | Chosen |

## The decision

The fold keeps the set of our events that no relay has acknowledged or shown. `log/gate.rs` makes every envelope and pack that passes an event on, and gives none for those. A test in `tests/layers.rs` fails if any other file but the signer's builds one.

One acknowledgement opens the gate, and not a majority, since under a small quorum a majority may never answer. If the signer withdraws the envelope and no relay has shown the event, the gate closes again.

Relays are asked to show the newest *published* rotation. Otherwise none could count toward the quorum that the review of a delayed ban needs.

## Wrong guesses

- That attestations are made when a message is sealed. Staff make one on opening an epoch, and only once.
- That a change of owner could stay in the fold until the relays had been read, as a list of relays now does. See [that bug](bugs/log-takes-back-a-stored-change.md).

## What is left

Seven parts still decide for themselves when to put an event back. They now share how, and two of them share one packer. Their triggers differ, and were not merged.
