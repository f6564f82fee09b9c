# Moving a community without a quorum

## The problem, and how we knew

An independent review created a community on three relays and killed two. It was frozen for good. Changing the list is a control event, which took a quorum of the old relays
to sign and a majority of them to save. `relays set --anyway` and `relays add` both waited for the dead ones.

## The choice

The owner may sign a new list after reading whichever relays are in reach, and it is saved on the new ones. The fold needed no change, since it never depended on where an event was stored.
What the quorum gave was the knowledge that no saved event was missed. That cannot be had from one relay, so the design repairs the damage afterwards, and the owner is told the price first.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When is it allowed? | By itself after a long outage, or only when the owner asks | Only when asked. A client cannot tell dead relays from a partition, or from its own bad network |
| What of the old relays? | Drop them, or keep reading them | They stay in the list as *former* relays until the owner retires them. If they were only cut off, they hold bans and messages that nobody else has |
| Where are they named? | A new field, or lines of the same field | The same field. One edit then says both, and two concurrent edits cannot be mixed |
| Should the move rotate the key? | Yes, or no | No. If the survivor hides a ban, the rotation would hand the banned account the new key as well. Members who know of the ban's rotation stay on it |
| Which events does a client check on the new relays? | Only the newest that the move missed, or each | Each. Clients also pass rotations on by themselves, so holding the newest says nothing of the rest. That mistake had [just leaked a key](showing-a-rotation.md#a-rotation-without-its-past) |

Former relays are in the same pool as the listed ones, so streams and searches reach them with no new code. `Net` leaves them out of every count.
The rest is `crates/client/src/former_relays.rs`.

A newcomer has no log to compare the relays' with, so a link now names its maker's newest rotation, and the newcomer sends nothing without it. We considered naming only the
rotation's height, which a void rotation cannot leave unreachable. But after a move the two sides can have different rotations of one height. A newcomer whose link names a rotation
that no relay has must open another link. Members are only warned, since links are not signed.

## What failed

The first version brought over a rotation from the cut-off side without its key piece. A member who then came by a new link had the ban but no key, which the test with cut-off relays showed.
A rotation now brings its top piece. In a community of over 1,000 members the other pieces stay on the former relays until they are retired, and stewards deliver the key meanwhile.

`hostile/rescue.rs` plays a lying survivor and relays that were only cut off. `e2e/rescue.rs` and `web/tests/rescue.spec.ts` use the real program.

## What it costs

[The threat model](../docs/security/threat-model.md#moving-without-a-quorum) has the cost in safety. The new relays always get the log from the owner's disk too, so a newcomer downloads it
more than once. We have not measured a move of a large community.
