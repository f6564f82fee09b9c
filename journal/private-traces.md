# Traces in private channels

## The problem

A [trace](bugs/sitting-staff-delete-a-rotation.md) names its sender, and was addressed, sealed and signed under the control key. Every invite
carries that key. So with one stock relay, anyone ever invited could see who wrote in which private channel, to within ten minutes.

Plain attestations leaked the same once for each epoch, and on every relay: apart from staff, only a sender attested to a private channel's epoch.

## Which key

A reader must find the trace without the rotation that it is there to reveal.

| Key | Verdict |
| --- | --- |
| The current epoch's | The reader lacks just that one |
| Its parent's | Two rotations can be deleted as easily as one |
| Any key, with no sender named | A reader could no longer ask for the members' traces alone, so a stranger's junk would mark pages. With one shared signer, any member could delete them all |
| The channel's first | It works, but every former member reads on for ever, and so does an owner who was once lent the keys |
| **The newest epoch that the owner has cited** | Chosen. The owner deletes nothing, so a reader has that epoch or sees a hole in her event's past |

I assumed that such a hole already marks pages. It did not: once the relays have denied an event's past, only a waiting *rotation* counted.
A test caught that, and a waiting event of the owner's now marks the private channels' pages.

Every member of a private channel now attests to its epoch on opening it, as staff always did.

## What it costs

- One attestation for each member of a private channel and each of its epochs that the owner did not make.
- A search for a private channel's traces names one address for each epoch since the one cited before its span, and one for the traces of 0.1.0. It makes no more requests.
- Staff who delete an event that the owner has cited mark private pages until someone who holds it is online. They could already do so by deleting a rotation.
- In a move, the owner finds a private channel's traces only once she has been lent its keys, without which she copies nothing anyway.
- Release 0.1.0 does not find the new traces.

A refill at first copied the traces of the ten minutes before each page, with each page. In seed 9109 of the check under load, on eight stock relays and a busy machine, pages stayed at 16 messages and each took the same 100 traces with it.
A comparison now remembers what it has given each relay. Over six pages, that took one trace from seven offers to two.

## Standing traces

We wrote that no key can do better, which holds. But [the trace need not say who wrote](bugs-said-to-have-no-fix-again.md#private-traces). While the channel has a later epoch than the cited one, each member now leaves one on opening an epoch, and none with a message.

Checking that design found three things:

- A page must read all standing traces since the cited epoch, so their number grows with the members and with the owner's absence. A channel of 1,000 and 100 rotations would need 100,000 for each page. They are used only up to 512.
- They are older than the messages that they speak for, so a relay that expires chat would drop them first. They are not used beside one.
- A rotation that is deleted now marks pages even if nobody wrote under it. Its signer could have written herself, so that gives her nothing.

Putting the community's epoch under the channel's current key would save traces, but a follower who finds the channel's rotation does not search again. Both stay in the standing ones.

## What is left

- In those two cases, and before the switch of format, a former member sees who writes until the owner next signs anything. Her steward signs a merge after others' private rotations, if there is a stock relay, so that is while it is offline.
- A member's first message under a key of the community follows their attestation of that key. Whoever has had an invite and reads everything on a relay can match the two by their times.
  To hide that, every member would have to attest to every rotation.

Two more ways were weighed for the cases without standing traces, and neither was built:

| Option | Why not |
| --- | --- |
| A trace that holds only the rotation, under a throwaway key | It names nobody. But a reader who has met junk asks only for the members' keys, and could not ask for these. So any former member could leave every page of that time incomplete for good |
| Every member who is online leaves a trace each ten minutes | It shows who is online in place of who writes, and each page of a quiet channel would read all of them |

A reader who lacks the rotation knows no more than a former member does, apart from her own key. So whatever keys she can ask for, he can too. What might do is a throwaway key that each member registers in the channel, unnamed, before anyone has left. That is a new format.

**A second opinion,** by a model that wrote none of this. **The argument holds.** A sender does know when her trace would leak, and could wait for the owner's next signature. But a channel with one former member and an absent owner is healthy, and would fall silent.
Leaving the trace out would let a deleted rotation hide posts from a whole read.

The tests are in `hostile::traces`, from `a_post_in_a_private_channel` on.
