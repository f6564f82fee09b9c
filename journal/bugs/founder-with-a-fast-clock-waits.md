# A founder whose clock was far ahead waited 20 s

**Found by** the simulator, in 8 of its 300 seeds, after [the gate](../one-gate-for-what-leaves-the-disk.md) was built. No release had it.

**How it showed.** The founder stayed at "catching up" and made no invite, so the first newcomer had none.

**Cause.** The genesis goes out on the first connection, before enough relays have told the time. They refuse it as too far in the future, and the signer made a new envelope only after 20 s.
That wait had been hidden: the refill took the empty relays for wiped ones, and published the genesis from the disk. The gate rightly ended that.

**Fix.** The signer replaces an envelope at once if it can no longer reach a majority and the clock has been corrected by over 2 s since it was dated.

**Test.** `simulate::every_promise_holds_on_three_hundred_seeds`: seeds 3, 21, 40, 57, 85, 154, 209 and 281 fail without the fix.

**Cost.** One more envelope for each unsaved event, for each such correction.
