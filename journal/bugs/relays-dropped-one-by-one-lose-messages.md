# Relays that were dropped one by one lost messages

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** A post was saved on three of five relays. The owner gave `relays remove --anyway` for each in turn, and reads then exited with 0 without it.

**Cause.** A command copied and recorded nothing if its own relays were too few to have saved a message, so the drops never added up.

**Fix.** That short cut is gone. If something stays owed, the relays that stay fill each other. A scope that the owner cannot spread so is named as given up, and readers add up the relays of all such lists.

**Test.** `e2e::moved_history::relays_that_are_dropped_one_by_one`.

**Cost.** The command takes 8 s and a comparison of all history. A private channel without the owner reads as lost once enough relays have been given up, even if its members had spread it in between.
