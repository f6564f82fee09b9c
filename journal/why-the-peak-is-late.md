# Why the peak is late

Two runs of `audience-5000` (seed 4101, 32 cores) were made at 120caf3, with a profile and with each thread's waits for a core. The second also had counters in the client and the relay.
They had 61 and 121 late adoptions, and no missed delivery. The figures below are from the second.

**The relays do not fall behind.** That had been the suspicion. But in the turns that were sampled, none of a relay's thread took over 0.6 s, and the stewards had all but 23 of 58,705 control events within two seconds of their dates.

**The machine is full.** In the wave about three of the 32 cores were idle, and a relay's thread waited for a core almost twice as long as it ran. The profile is flat: signatures are the largest item, in the relays and in the members who share nothing.

**Every late adopter was a passive member who shares a thread.** The lab keeps some 4,500 of those to a quarter of the cores, of which they got about three. A timer on their threads fired up to 7.8 s late, and 5.8 s at the 99th percentile.
A rotation whose past must be fetched takes two turns of such a thread, which makes the 10 to 12 s that most of the late ones took. Much of their time goes to folding: for 58% of events, more than two others were waiting for parents, and then the lab's members cannot share the work.
A real member has a processor of its own. But the lab was left as it is, since it must not be made easier to pass.

**The slowest were the product's fault**: [a member who reconnects in a wave](bugs/reconnection-in-a-wave-adopts-late.md).

**What did not help.** An idle member leaves a primary that drops bans only after 32 late events. Leaving after two was tried in one run, on a host that withheld much time, and had 3,450 late adoptions. Members with an honest primary had events waiting much of the time too, so it was left out.

Missed deliveries were not traced, since neither run had one.
