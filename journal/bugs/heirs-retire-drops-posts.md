# An heir's retirement of relays dropped posts under a key that she lacked

Found by a model that tested the owner's and operator's tools from outside.

**How it showed.** A thief moved the community and changed the key, and a member posted. The heir lacked that key. `relays retire` exited with 0 without copying the post, and reads then exited with 0 without it.
It needs no thief: a rotation by an owner whose key is lost does the same, if `relays rescue --take` did not see it.

**Cause.** Senders attest to no rotation of the owner's. Once a take had made it void and nothing cited it, the missing attestation passed for proof that it was unused.

**Fix.** A rotation that was signed as the owner counts as its signer's attestation. Pages are marked and the move is refused until one of the staff who holds the key has been online as a steward, and has linked to it.
A thief can make up such rotations for ever, so his word ends when he is purged, like any false attestation. While his relays are former ones a purge changes nothing, since he can hold up a copy from those anyway.

| Considered | Why not |
| --- | --- |
| Senders attest to the owner's rotations too | An envelope for each sender and epoch, and it does nothing for what has been sent already |
| An earlier owner's word counts for good | A thief could mark all reads of his term, and hold every later move, with no way out |

**Tests.** `hostile::successions::an_heir_who_lacks_a_thiefs_key` and `a_later_move_waits_for_a_thiefs_key`.

**Cost.** No traffic. If none of the staff holds such a key, the move needs `--anyway`, even if nothing was said under it, and [reads stay marked](thiefs-unused-key-marks-reads.md).

## A purge is no acceptance

`purged-thiefs-key-passes-for-unused`: after a purge of the earlier owner, a move off other relays than his takes his unopened rotations for unused. So it was until the owner could accept a loss.

A purge now changes nothing. The doubt ends when an acceptance covers the time from the rotation's date to the end of its signer's term, and reads then warn. He cannot date a rotation outside that term, so one acceptance from its start covers all that he makes up later.
The special case for a thief's own relays went with it. A member's explicit attestation still counts after an acceptance, since that key can yet come.

The span ends with the term, and not with the rotation that replaced the key. An acceptance covers no later time than its own, and that rotation may not have been made yet.
The price is one command, and in an older community a switch of format before it. The refusal of a move names it, and so does an incomplete read of the owner's.
