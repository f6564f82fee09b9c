# A flood of the log kept its author's ban from some members

**How it showed.** The test of a moderator who floods the log failed after an unrelated change. Played with 24 seeds, it took over 10 s for the ban to reach everyone in 10 of them, and up to 20 s.

**The cause.** The ban cites some of the flood, so a member must fetch that much. But members went on reading the rest of the flood, and looked for its missing parents too. A steward meanwhile
uploaded packs of it, so each of its requests waited seconds behind those.

**The fix.** While a senior's ending of a term waits for its past, and over 64 KB of that term's events wait too, every member stops reading its holder and seeks only what others' events lack. A steward stops packing meanwhile.
Stopping the reading alone did not help.

**A second cause.** Two seeds of the 24 still took 12 s. The flooder had a rotation waiting too, so a member searched for its past at the priority of rotations, and that starved the stream by which the ban was to come.
A search now takes that priority only while no flood waits, and it begins again when its flooder is left out. None of 48 seeds then took over 7.3 s.

**Tests.** `hostile::control_floods::a_flood_is_not_read_ahead_of_the_past_of_its_authors_ban`.

**The cost.** One more change of filters for each member when a flooder is removed. While over 64 KB of one signer's events wait, the past of a rotation is fetched no faster than other control events.
