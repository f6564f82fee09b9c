# In a partition, one side kept the old key though it knew of new relays

**How it showed, and the likely cause.** Seed 8252 broke `no_stale_key` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
The community had chosen a small send quorum, and was split for 35 s between three relays and five. The owner, on the side of three, listed eight new relays and changed the key.
The other side was given that list but not its parent, so it never tried the new relays, which it could have reached. It sealed 58 envelopes under the old key until the split healed 18 s later, and a member who was banned meanwhile had that key.
Its messages were not called saved for up to 30 s. A small quorum [is known to let both sides go on](../../docs/security/promises.md#where-a-promise-cannot-hold), and the check objects only because it counts the new relays as in reach. The seed breaks in the same way on 120caf3.

**Fix.** A list by the owner that waits for its past now holds messages, unless it keeps a quorum of the relays that have answered. Such a list already stopped the other relays' acknowledgements from counting, so this holds almost nothing that could have been saved.

Asking the new relays for the list's past would end the wait sooner, and was not built. The pool has only listed and former relays, and both kinds count for something: former ones are copied, and make pages incomplete.

**Test.** `hostile::small_quorum::nothing_is_sealed_on_relays_that_an_unplaced_list_has_dropped`.

**Cost.** That side's messages are queued until the list's past reaches it. Before, they were shown live on that side but never called saved.
