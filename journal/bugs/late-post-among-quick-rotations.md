# A post from just before many quick rotations came 33 s late (open)

**How it showed.** In seed 12007 of the check under load, a post was stored on seven relays 40 ms before the first of eight rotations in 10 s. The eighth relay was paused, and none lied. One follower showed it after 33 s, and her other posts in about half a second.
It came together with two posts that were 5 s old, a second after the last of another run of rotations.

**What was tried.** On the virtual clock, with the follower's primary silent, 24 mixes of timing and lag all showed the post in time. They had one channel and a young community, where the seed had 300 earlier rotations.

**A guess, from the code.** When a rotation narrows the filter, the pool forgets the ids that it still wants and lists their offsets again. It throws that list away if the filter has narrowed once more, and charges it as junk, for which gaps have only half of the budget.

**A second case** is [seed 13134](../runs/under-load.md#from-seed-13000-after-the-last-fixes), also in an aged community. It had one rotation after the post, and no paused relay.
