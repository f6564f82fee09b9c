# A stolen key keeps the community's share (open)

**Found by.** A model that read the documents' limits.

**How it shows.** After a change of owner, the old key still names who spends the share on a relay with `--carry`. The new owner's members
are on the common share until the operator changes the flag.

**Cause.** The relay knows a community only by its owner's key, and reads nothing of its log.

**What was considered.** Nothing was built. The relay could follow a succession that the recovery key has signed. But it cannot learn that key
from the owner's listing, since a thief can sign one too, and may be the first to. So `--carry` would have to name the recovery key, passes would need
a new field, and a succession would need a part that a relay can read. Relays that are set up already would still need their operator once.
Trusting the first recovery key that the owner's listing names needs no operator, but a wipe would then hand the share back to the thief, or let him name his own.

**Test.** `e2e::the_share_goes_to_a_new_owner`, which is expected to fail.
