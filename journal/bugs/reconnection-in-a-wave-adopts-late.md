# A member who reconnects in a ban wave adopts late

**This bug is open.**

**How it showed.** In two runs of `audience-5000` on one seed, the slowest adoption took 46 s. In the second, the client logged each search of the log.
Its five slowest members (39 to 46 s) had not settled, which a client must do again after it loses its relays. The scenario has four members reconnect each second.
Some had the rotation and all its past within a few seconds, and adopted it half a minute later.

**Cause.** A client asks for a new key only once it has settled, and it settles only at a moment when no event waits for its parents, or after a search has found nothing. At ten bans a second and with slow answers, that moment is rare.
Until then it searches as a new device does, through the packs and all the loose events, and not by id. Those steps took up to 25 s each on the lab's crowded threads.

**An attempt that failed.** The client noted which events waited when the relays had all answered, and settled once those were placed, if all that came since was by staff.
In the one run of that seed that ended, the slowest adoption fell to 15.6 s, though 59 were still late. Another, on a host that withheld much of the processor time, ended without a report.
But the test below took 27 and 61 s both with the change and without it, so there is a second cause, and the change was left out. The likely one is that the search of loose events is too slow to close the gap that the absence left. That was not traced.

**Test.** `hostile::peak::an_idle_member_who_reconnected` is expected to fail. Its member's answers each take 1.5 s, in a wave of 25 bans a second.

**Harm.** The member reads and sends late. A client that has not settled sends nothing, so it uses no stale key.

**Cost.** None, since no fix was kept.
