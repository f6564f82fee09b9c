# A poll missed a post between two wrong clocks

**Found by** a model that tested the client on other people's relays.

**How it showed.** On relays that do not tell the time, a follower 40 s fast never got a post from a sender 50 s slow that only polled relays had.

**Cause.** A sweep goes back 60 s by the follower's clock, and nothing corrected either clock.

**Fix.** Relays are polled only while most of them tell the time.

**Cost.** Elsewhere a busy channel comes whole from every relay.

**Tests.** `a_post_between_two_clocks_that_nothing_corrects_is_not_missed`, in `pool`.
