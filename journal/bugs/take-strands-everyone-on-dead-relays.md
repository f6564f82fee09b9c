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

## Still open

The fix caused `slow-line-fails-a-take`, which a model found that tested it from outside. The earlier relays ran, with a round trip of 3 s. The take exited with 1 once, saying that nothing was changed and advising `rescue --take`, and with 3 twice. Before the fix it exited with 0 in both plays.
Probably `check_way_back` uses up part of the command's 30 s. That was not traced, and no fix has been tried. No test shows it, since the check is in the runtime, which has no virtual clock.
