# What the last seeds under load found

**These are open.** They showed in [the runs on the final code](../results/under-load.md#from-seed-8200-on-the-final-code), so no fix has been tried, and only their seeds show them.
A seed fixes the plan and not the timing, so it may hold when it is played again. Nothing was lost in any of them.

**`move-in-a-partition`, seed 8252, broke `no_stale_key`.** The community had chosen a small send quorum, and was split for 35 s between three relays and five. The owner, on the side of three, listed eight new relays and changed the key.
The other side was given that list but not its parent, so it never tried the new relays, which it could have reached. It sealed 58 envelopes under the old key until the split healed 18 s later, and a member who was banned meanwhile had that key.
Its messages were not called saved for up to 30 s. A small quorum [is known to let both sides go on](../docs/promises.md#where-a-promise-cannot-hold), and the check objects only because it counts the new relays as in reach. The seed breaks in the same way on 120caf3.

**`post-during-a-slow-start`, seed 8263, broke `prompt_delivery`.** `moot read --follow` was started beside three liars, which sent junk and then left requests unanswered. It printed nothing for 12 s.
One message, sent 6 s after the start, came only with the first page of history, 13 s after it was saved. Probably the command had not caught up by then, so this is what is left of [an earlier bug](bug-follow-waits-for-history.md).

**`made-up-rotation-beside-liars`, seed 8273, broke `prompt_read`.** A banned moderator had made up four rotations. Some 100 s later one relay answered late and another sent junk, and one `moot read` exited with 4, saying that a key had been withdrawn.
It had as many messages as a whole read at the same moment, and the other commands of that time were whole. Probably the search that shows such a rotation to be unused did not end in time.
