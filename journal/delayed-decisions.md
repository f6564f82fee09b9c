# A decision that was signed and never published

## The problem

A laptop signs a change and its line goes down. Its owner decides otherwise on another device. Days later the laptop starts and publishes the old event.
Neither event has the other in its past, so the fold goes by rank and then by id. On real processes an old list of relays took a member back to retired relays, and an old hand-over voided the new owner's ban.
An old demotion ended a newer grant every time, and an old ban beat a newer pardon.

## Options

| Option | Why not |
| --- | --- |
| Break ties by date in the fold | It changes what stored communities fold to, and old and new programs would disagree. It does nothing for demotions and bans, which are not ties. Not built |
| Publish the old event, and sign the newer choice again on top | The line can break between the two. A laptop that follows its own old list never sees later lists, so its correction is an old decision too. Not built |
| Number successions by the date alone | Built, and undone. A blind take then silently overruled two later owners, and `hostile::successions::an_heir_is_told` failed. The date now breaks only ties between successions that follow the same one |
| **Compare the event with a fresh reading, and discard it if it is overtaken** | Chosen |

## How it works

A decision that is over 9 s old, or from an earlier run, gets no new envelope until a quorum has been read. It is judged by the rules of queued commands, with its parents as what its author knew.
If it is overtaken, it is taken out of the fold and off the disk with all that was signed after it, and their commands go back into the queue. The queue sets aside what is settled, tells the member, and signs the rest anew.
An event that a relay has sent back, or that anything saved cites, is public and stays.

A list of relays and a hand-over leave the fold before the reading. They decide where the client reads and whom it listens to, so they would hide their own rivals.

## Cost

Such an event waits for one reading of a quorum. Taking one out folds the whole log again, once, which takes as long as a start does.

## What is left

A copy that reached a minority of the relays is public. If none of those was in reach when the newer decision was made, the old one can still win when they return: [`old-decision-on-one-relay`](bugs/old-decision-on-one-relay.md).
A second process on the same home, started while the first holds the unsaved event, has it in its own fold until it restarts.
