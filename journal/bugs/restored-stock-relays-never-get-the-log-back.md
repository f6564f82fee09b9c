# Restored stock relays never got the log back

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** Every stock relay was restored from before a ban. With the owner's steward online, a later member's new device was told that she was no member, and others never caught up.

**Cause.** A relay that is behind was filled only from the others. The rotation and the head were passed on from disk, which contented the steward's check.

**Fix.** If a majority is behind at once, the log goes from the steward's disk. That alone did not help after a command had passed those two on, so on a new connection she also asks stock relays for the rotation's parent.

**Test.** `hostile::lost_stores::stock_relays_that_were_all_restored`.

**Cost.** One more request from each of two stewards to stock relays when one connects.
