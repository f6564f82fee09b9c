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

## What is left

- A former member can read traces until the owner next signs anything. Her steward signs a merge after others' private rotations, if there is a stock relay, so that is while it is offline.
  No key can do better: a reader must have it when all that staff have signed since her last event is deleted, and what he has then, the former member has too. `a_former_members_keys_open_no_later_trace` is expected to fail in that case.
- A member's first message under a key of the community follows their attestation of that key. Whoever has had an invite and reads everything on a relay can match the two by their times.
  To hide that, every member would have to attest to every rotation.

The tests are in `hostile::traces`, from `a_post_in_a_private_channel` on.
