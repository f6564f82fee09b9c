# A post from just before many quick rotations came 33 s late

**How it showed.** In seed 12007 of the check under load, a post was stored on seven relays 40 ms before the first of eight rotations in 10 s. The eighth relay was paused, and none lied. One follower showed it after 33 s, and her other posts in about half a second.
It came together with two posts that were 5 s old, a second after the last of another run of rotations.

**What was tried.** On the virtual clock, with the follower's primary silent, 24 mixes of timing and lag all showed the post in time. They had one channel and a young community, where the seed had 300 earlier rotations.

**A wrong guess, from the code.** When a rotation narrows the filter, the pool forgets the ids that it still wants and lists their offsets again. It throws that list away if the filter has narrowed once more, and charges it as junk, for which gaps have only half of the budget.

**A second case** is [seed 13134](../runs/under-load.md#from-seed-13000-after-the-last-fixes), also in an aged community. It had one rotation after the post, and no paused relay.

**Cause.** A filter has room for 1,000 former addresses. Three hundred recent rotations of a few channels fill it, and a change of relays fills it again. The address that a rotation had just left then had to wait for a turn,
and its backlog had been shown, so that turn came only after 30 s. Nothing was lost. We did not replay the two seeds, but this gives their delay, and explains why only aged communities showed it.

**Fix.** The addresses that were left last keep up to half of the room while senders may still use them.

**Cost.** Older addresses take up to twice as many turns in those 30 s.

**Test.** `hostile::moved_addresses::a_post_among_quick_rotations_is_not_late`.
