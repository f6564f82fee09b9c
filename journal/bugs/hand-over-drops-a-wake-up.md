# The end of a hand-over woke nothing

**Found by** the lab's audit of sleeping parts: "Sync had work to do, and was not woken".

**Cause.** A client that is changing the owner may go on from relays that have all lost their data. Only the sync's turn looked whether that was still so, and the end of the change did not wake it. So a former owner kept that right until her next input.

**Fix.** It is looked at again right after the change has had its turn.

**Test.** `hostile::heirs::a_hand_over_drops_no_wake_up`.

**Cost.** None.
