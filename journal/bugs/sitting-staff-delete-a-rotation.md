# Sitting staff could hide a rotation by deleting it

**How it showed.** A moderator rotated, a member sent under the new epoch, and the moderator had the stock relays delete her envelopes. Nothing cited the rotation, and nobody who had it was online.
A new device read without the message, and exited with 0.

**The cause.** The sender's [attestation](made-up-rotation-marks-pages.md) held the rotation, but readers looked for those only at the addresses of former staff.

**The fix.** A sender also leaves the stock relays a [trace](../../docs/reference/protocol.md#traces): an attestation at an address that the channel has in every epoch, under a key that only the sender has. A page reads all the traces of its own span of time,
and a change of relays all that there are. If the keys are deleted too, the message cannot be read, but the page says so. A follower who was away [is still not told](follower-misses-a-deleted-rotation.md).

| Considered | Why not |
| --- | --- |
| Read the newest attestations of the sitting staff too | [Accomplices can bury those](accomplices-bury-a-rotation.md), and all of them are one for each sender and epoch |
| One copy of the rotation, the same from every sender | The signer is a member, so she has any key that all members have |
| One trace for each epoch and channel | Posts under the old key could fill a page that begins after it |

**Tests.** `hostile::attestations::sitting_staff_cannot_hide` and `hostile::traces`.

**The cost**, all of it only where a relay lacks feeds:

- Under a key that is not the owner's, each sender gives those relays one more envelope for each channel and epoch, and again every 10 minutes. In slow talk that is nearly one for each message. No send waits for it.
- In a community that has had staff, each page takes one more round trip, and downloads the traces of its span and of the 10 minutes before. A change of relays reads them all before it copies.
- Whoever has had an invite can see who sent in which public channel at those times. Private channels [now have keys of their own](../private-traces.md). A stock relay can link a channel's addresses across rotations.
- A member who floods a channel's traces with more than can be read in 10 s has those pages marked, until a purge. Among over 14,400 members, anyone who has had an invite can.
- A new record on the disk, which older programs refuse.

**Refills.** At first they did not copy traces, which were gone once every stock relay had lost its disk. Now a stock relay that lacks chat from some page of a comparison is first given all the traces of that page's time, and the copier folds the rotations in them.
That costs one search for each such page, and nothing while no chat is lacking. The tests are `hostile::traces::a_trace_outlives` and `so_does_a_private_one`.

| Considered | Why not |
| --- | --- |
| List traces with the chat | That filter names write keys, and the traces on relays have none |
| Compare them as a subject of their own | It doubles every audit in slow talk, though nothing is lacking |
| Let the copier leave traces of its own | It cannot, for the one rotation that matters: the one that it has not heard of |

## Padded grants (`padded-grants-are-lost`)

An attestation has room for 45,000 bytes of events, so a padded grant did not fit beside its rotation. Its signer deleted it, and a reader took the rotation for a stranger's.

**Fix.** Nothing is sent under a key whose grants do not fit (`log/padding.rs`). Stewards replace it, and whoever holds such a term makes no keys. Honest grants come to a hundredth of that.
Readers took at most 8 grants, so at first an honest chain of ten held sends too (`long-chain`). They take 24.

**An attempt that failed.** The sender gave the stock relays a copy of the grant in an envelope of her own. But readers do not search for the grants of strangers, or any member could keep them searching.

**Tests.** `hostile::traces::padded_grants_lose_no_message` and `a_steward_replaces_a_key_under_a_padded_grant`.

**Cost.** Such staff can hold sends until another steward is online, as they can by rotating to keys that nobody has.
