# A burst of large rotations holds sends on a slow line (open)

**How it shows.** On stock relays, one of the staff signs 64 rotations with one date, and ten of them have 40 KB. A member on a line of 1 Mbit/s downloads 12 MB more, and her sends wait some 50 s. The signer is then left out for an hour.

**Cause.** It is the price of [a fix for a missed rotation](long-burst-of-rotations.md), which lists such a burst again from every stock relay and holds sends meanwhile.

**Why it is not fixed.** We kept that fix, since a stale key is worse. Leaving the signer out at her first envelope of over 3 KB passes the test, and was not kept.
By reading, an honest rotation with many parents can be that large, as can a steward's copy of another's. Her own burst would then go unlisted for an hour, which is the missed rotation again. A higher bound only tells a hostile signer what size to use.

**Test.** `hostile::stock_tricks::a_burst_of_large` is expected to fail.

**Cost.** None, since there is no fix.
