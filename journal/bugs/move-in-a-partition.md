# In a partition, one side keeps the old key though the new relays are in its reach (open)

**How it showed, and the likely cause.** Seed 8252 broke `no_stale_key` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
The community had chosen a small send quorum, and was split for 35 s between three relays and five. The owner, on the side of three, listed eight new relays and changed the key.
The other side was given that list but not its parent, so it never tried the new relays, which it could have reached. It sealed 58 envelopes under the old key until the split healed 18 s later, and a member who was banned meanwhile had that key.
Its messages were not called saved for up to 30 s. A small quorum [is known to let both sides go on](../../docs/security/promises.md#where-a-promise-cannot-hold), and the check objects only because it counts the new relays as in reach. The seed breaks in the same way on 120caf3.

**Fix.** None has been tried.

**Test.** Only `make under-load SEEDS=8252` has shown it. A seed fixes the plan and not the timing, so it may hold when it is played again.

**Cost.** None, since there is no fix.
