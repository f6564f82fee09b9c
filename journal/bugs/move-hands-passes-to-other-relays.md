# A change of relays showed each relay the passes for the others

Found by a model that tested the operator's tools from outside.

**How it showed.** After `relays add`, the new relay was sent the owner's passes for the three others. Shown there, they let a stranger spend as the owner, and fill the reserve that bans need.

**Cause.** A change of relays offers all that is being published to every relay of the new list, and a pass stays on offer for a while.

**Fix.** Passes are dropped then. The new connections get their own.

**Test.** `hostile::passes`.
