# A burst of large rotations holds sends on a slow line (open)

**How it shows.** On stock relays, one of the staff signs 64 rotations with one date, and ten of them have 40 KB. A member on a line of 1 Mbit/s downloads 12 MB more, and her sends wait some 50 s. The signer is then left out for an hour.

**Cause.** It is the price of [a fix for a missed rotation](long-burst-of-rotations.md), which lists such a burst again from every stock relay and holds sends meanwhile.

**Why it is not fixed.** We kept that fix, since a stale key is worse. Leaving the signer out at the first large envelope might help, and has not been tried.

**Test.** `hostile::stock_tricks::a_burst_of_large` now holds, since a crowded second comes twice from a relay and not four times. It still failed with that change under one other set of random draws, so the bug stays open.

**Cost.** None, since there is no fix.
