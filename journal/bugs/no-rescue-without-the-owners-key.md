# There is no rescue without the owner's key (open)

Found by a model that tested the owner's tools from outside.

**How it showed.** The owner's key and two of three relays were lost, as when they are on one machine. `owner take --lost` failed for want of a quorum, and `relays rescue` for want of ownership.

**Cause.** By reading, a succession is signed only when the client is caught up.

**Still open.** No fix has been tried. `hostile::rescue::the_recovery_key_rescues_a_community_whose_owners_key_is_lost` is expected to fail. `rescue` could take the recovery key.
