# A member who reconnected in a ban wave adopted late

**How it showed.** In two runs of `audience-5000` on one seed, the slowest adoption took 46 s. The five slowest members had not settled, which a client must do again after it loses its relays.
Some had the rotation and all its past within a few seconds, and adopted it half a minute later.

**Cause.** There were three.

- After a gap a client took only the newest 16 events of each tier, and searched for the rest as a new device does, through the packs and all the loose events. At ten bans a second and with slow answers, that search never caught up.
- It began that search while the relays were still sending what it lacked.
- A line that was cut without a word was noticed only by the pings, after half a minute.

**An attempt that failed.** The client noted which events waited when the relays had all answered, and settled once those were placed. The slowest adoption fell to 15.6 s in one run, and the test did not change.

**Fix.** The feeds bring up to 512 missed events from a known position, and the search waits for them. A client whose busy log falls silent on every relay for 4 s asks them all, and reconnects if none answers.

**Test.** `hostile::peak::an_idle_member_who_reconnected`, whose answers each take 1.5 s in a wave of 25 bans a second, took 27 and 61 s and now takes 5.5 and 8.4 s. With a line that closes properly, the slowest of four takes 8.6 s.

**Cost.** One round of syncs whenever a wave ends. A relay can send 96 KB on each connection that the client did not need.
