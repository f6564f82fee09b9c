# A flood of the log kept its author's ban from some members

**This bug is mostly fixed, and still open.**

**How it showed.** The test of a moderator who floods the log failed after an unrelated change. Played with 24 seeds, it took over 10 s for the ban to reach everyone in 10 of them, and up to 20 s.

**The cause.** The ban cites some of the flood, so a member must fetch that much. But members went on reading the rest of the flood, and looked for its missing parents too. A steward meanwhile
uploaded packs of it, so each of its requests waited seconds behind those.

**The fix.** While a senior's ending of a term waits for its past, and over 64 KB of that term's events wait too, every member stops reading its holder and seeks only what others' events lack. A steward stops packing meanwhile.
Stopping the reading alone did not help.

**What is left.** One seed of the 24 still took 12 s. In a slow run that we traced before the fix, the ban itself reached a member late, so that member did not know to stop.

**Tests.** `hostile::control_floods::a_flood_is_seldom_read_ahead_of_the_past_of_its_authors_ban`.

**The cost.** One more change of filters for each member when a flooder is removed.
