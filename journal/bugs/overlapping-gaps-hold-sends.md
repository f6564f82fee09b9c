# In a ban wave, sends waited for a moment without any gap

**How it showed.** At Tidewater's peak on a full machine, members' messages stayed at "catching up with the relays" for 30 s or more.

**Cause.** A send was released only at a moment when no event by staff was waiting for its parents. At ten bans a second and with slow answers,
each gap opened before the last had closed.

**Fix.** The client notes which events wait when a quorum has answered (`Shortfall` in `client/src/catch_up.rs`). Once those are all placed, and if
that answer is still under 8 s old, the log counts as whole. Whatever arrived later is newer than the answer, and a client that had not received it at all
could have sent too. A rotation that is waiting for its past still holds every send.

**Test.** `hostile::peak::gaps_that_overlap`. Its slowest send took 14.2 s without the fix, and takes under 8 s with it.

**Cost.** None is known.

## Idle members were slow to get a rotation's past

**How it showed.** In the same runs idle members had a rotation, and took up to a minute to adopt it. A trace showed hundreds of bans waiting for their parents.

**Cause.** A fetch fell back to one or four envelopes whenever its answer took 100 ms longer than the best round trip. A member whose primary dropped bans, and
whose answers were slow, then fetched fewer than the wave brought, and fell ever further behind.

**Fix.** A fetch of control events keeps growing while its answers have at most 8 KB, however slow they are. After a larger slow answer it is halved.

**Test.** `hostile::peak::an_idle_member_whose_answers_are_slow`. Its slowest adoption took 36 s without the fix, and takes 8.5 s with it.

**Cost.** On a slow line a rotation may find up to 16 KB of control events from each relay ahead of it.
