# In a ban wave, sends waited for a moment without any gap

**How it showed.** At Tidewater's peak on a full machine, members' messages stayed at "catching up with the relays" for 30 s or more.

**Cause.** A send was released only at a moment when no event by staff was waiting for its parents. At ten bans a second and with slow answers,
each gap opened before the last had closed.

**Fix.** The client notes which events wait when a quorum has answered (`Shortfall` in `client/src/catch_up.rs`). Once those are all placed, and if
that answer is still under 8 s old, the log counts as whole. Whatever arrived later is newer than the answer, and a client that had not received it at all
could have sent too. A rotation that is waiting for its past still holds every send.

**Test.** `hostile::peak::gaps_that_overlap`. Its slowest send took 14.2 s without the fix, and takes under 8 s with it.

**Cost.** None is known.

**What is left.** The same runs showed idle members taking 30 s to get a rotation's past. That is not traced. The suspects are that a fetch shrinks to four
envelopes whenever an answer is slow, and that a search of loose events downloads again those that the client holds.
