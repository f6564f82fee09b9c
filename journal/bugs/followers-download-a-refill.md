# Every follower downloaded a refill

**Found by.** A model that played Tidewater on 25 machines.

**How it showed.** For 40 s after the last message the relays still sent 150 MB/s, mostly the liars, and members kept 12 cores busy.

**Cause.** It is the product's, and needs no liar. Once the two relays that had discarded 30% of the chat stopped doing so, the stewards' copies stayed. A feed announces each copy as an id.
A reader remembers 57,000 to 114,000 ids, which is 95 to 190 s of the peak, so she fetched every older message again.

That run left only totals, so we played the case alone: 16 readers take 1,400 messages a second for 90 s, and one honest relay is then wiped. After the last message it sent them 18 to 22 MB/s, more than all eight had under load, and they used 3.4 cores.

**Fix.** `pool/refills.rs`. A sync sent at time T and answered with offset P shows that whatever lies beyond P and is dated a minute before T is a copy. When one such copy of chat has come, that relay's feed and its lists beyond P get that date as their `since`.
No original is left out, on any relay. The date is also no later than a minute before the last sync with a relay that is now away, so a copy still brings what only that relay was given. The relay is unchanged.

| Rejected | Why |
| --- | --- |
| The relay announces no copies of chat | A follower who cannot reach the relays that saved a message would never get it |
| Move every feed's `since` on a timer | Eight `OPEN`s for each member, for something rare |
| Remember more ids | Any number is too few for someone who has followed for a day |

With the fix, the wiped relay sent 7, 7 and 1 MB/s in the three tens of seconds after the last message, where it had sent 5, 18 and 22 and was not done. That is one run each. At that rate ids are forgotten after 40 s, so some copies still came.

**Test.** `refills::*` in `crates/pool/tests/pool`. A refill of 6,000 forgotten messages cost 2.6 MB, and now under a tenth of that.

**Cost.** One `OPEN` and one list on the refilled relay. Copies of the last minute or two are still announced. Nothing is spared if the relays tell no time, or for chat since a listed relay was last in reach.
