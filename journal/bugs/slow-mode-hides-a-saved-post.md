# Slow mode hid a saved post of a member with two devices (open)

**Who found it.** A model that played [seed 14001](../runs/under-load.md#from-seed-14000-beside-compilers) of the check under load, at d2258e43, through starved proxies and beside three liars. It has shown once.

**How it shows.** The channel's interval was 4 s. Post A was the phone's, and post B the laptop's.

| Seconds | What happened |
| --- | --- |
| 125.4, 126.1 | A and B were sealed in one interval, so B waited for another |
| 130.5, 133.4 | The phone and then the laptop adopted a new epoch |
| 131.8 | A, still unsaved, was sealed again |
| 134.1 | B was sealed again, in the same interval as that copy of A |
| 136.1 | B was called saved, and was never queued again |

All eight relays held both copies of B. None of 18 last reads showed it, and the whole ones gave no warning.

**Cause.** Readers give each interval to its earliest envelope, so the two copies of A took both of B's turns. The laptop should have noticed the second, and did not.
We do not know why. A guess is `has_followed` in `outbox/slow_mode.rs`, which spares a follower the question to the relays, even when she has only just moved to a new epoch's address.

**Fix.** None was tried. One to try is to let a post take only the first turn that it wins.

**Test.** None shows it. 384 plays of two following devices on the virtual clock, with lags of 0.3 to 4 s and a rotation at each second, lost no post.
