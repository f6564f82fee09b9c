# A member who changes sides in a partition

## The problem, and how we knew

With a send quorum of three, both sides of a partition go on under their own keys. `rift` moves 30 members from one side to the other, and broke `delivery` on seeds 910 and 911.
Every missing message had been sent in the first second after the move, and those that we looked up were from a mover. The same story on the virtual clock showed two faults, and the simulator a third.

## What was said just after the move could not be read

A mover's old relays still count as fresh for 8 s. So it seals under its old side's key, and the new side's relays save the message. Their readers cannot get that key until the heal,
because its pieces are on the other side.

| Option | Why not |
| --- | --- |
| Publish only to relays that have shown our rotation | A relay that was wiped would get no chat until it was refilled |
| Carry the pieces across | A member holds only those that lead to its own key |
| **Seal again what was saved in the 8 s before a rival rotation was folded** | Chosen. The outbox already does this for void epochs. At a heal, everyone sends their last 8 s twice |

## A mover whose epoch won could not send at all

It waited for a rotation that covered both sides, and that needs a steward who holds both branches. A stuck member showed the stewards only what was *not* in its epoch's past,
which here was exactly what they already had. Each mend uncovered the next fault:

1. The mover now shows both branches of the fork. That was enough for a branch of four events.
2. With nineteen, the steward took the mover's envelopes for junk and then asked only for the staff's. Under a small quorum staff now also ask anyone for events that a member names, within the same bound.
3. The steward then rotated, but other members could not fetch the branch, for the same reason. Staff already publish again what they cite and the relays lack. A stranger's copy
   no longer counts there. We expected that to be the end of it.
4. That walk stopped at the first event which the steward had already copied for another reason. It now goes on wherever the signer's own envelope is missing.

The new side then read the mover 11 s after the move, and before it read nothing until the heal. A branch of more than 64 events was not carried across whole, until [it went in packs](bugs/late-adoption-in-a-rift.md).
Both tests in `hostile/changing_sides.rs` fail without these changes.

## A former address was left too soon

A reader stopped listening at a former address once 30 s had passed and every relay had been read. If some relays had been cut off, that was the moment of the heal, when their senders had
not yet heard of the rotation. Seed 499 of `--compound --scarce` lost two messages so. The 30 s now start again when a relay first answers after the rotation.

## What is still wrong

After these changes `rift` passed on seed 910, and missed one delivery on seed 911. That message was due 35 ms before its sender moved, and its reader left before the heal.
We think that it never reached the side on which it was due, in which case no client could have delivered it. That was [confirmed later](bugs/lone-missed-deliveries.md).
