# A take stranded every member on dead relays

Found by a model that tested the owner's and operator's tools from outside.

**How it showed.** The owner moved and switched the old relays off. `owner take --stolen-after` with an entry from before that undid the move. Every member left the running relays for the dead ones, and no command brought them back.

**Cause.** A take that names an entry was signed at once, since a thief's relays may never answer. Nothing looked at the relays to which it leads.

**Fix.** If it would change the list, the heir first asks the relays of the earlier one. Unless most answer, or one still has the log so that a rescue can follow, nothing is signed. `--dry-run` asks too.
She can start those relays again, or name an entry after the move and undo the rest.

Listing the present relays again right after the succession was rejected: members leave on the succession alone, and the relays may be the thief's.

**Test.** `e2e::owner::take_strands_everyone_on_dead_relays`.

**Cost.** One connection to each of those relays. Such a take is not queued while the device is offline.

**What is left.** If only a minority of them runs, nobody can send until `relays rescue`, which calls the others [lost](whole-history-is-called-lost.md) though the undone move had copied them.
