# Members stopped hearing staff who had been busy

The fix for [a moderator's stream](stream-delays-members.md) caused this. It took two or more stock relays, and no hostile staff.

**How it showed.** An admin rotated 40 private channels five times over, and then the community. With three relays hiding events, a member sent under the old key in two of eight tries.
And after a moderator had banned 4,000 raiders, a member missed a ban that she signed in the same second as another.

**The cause.** A member took 64 KB of rotations for a flood, stopped listening to that signer's, and left them out of the sync before a send. It then asked one relay a second for her newest two events, from the second after the last that it had.
So it never asked for the rest of that second, and nothing need cite those.

**The fix.** An envelope that holds a rotation never counts as junk at that address, so an honest signer's rotations are always heard and synced. Once she has paused for 2 s, each relay is asked once for up to 64 events of her last second.

**Tests.** `hostile::busy_staff`.

**The cost.** No more requests, but a member downloads her last second from each relay, within 32 KB a second and a burst of 512 KB. One answer can overshoot that, by up to 3 MB. A hostile stream of rotations fills a slow line again, as it did before the earlier fix.

**More than 64 in one second.** A moderator's client signed 300 edits and then a ban, and a polling member missed the ban. With 100 or 200 the search for the others' pasts came upon it.

| Option | Verdict |
| --- | --- |
| Read the whole second | Not built. A stock relay answers with up to 500 events, so a hostile heap would put 30 MB on the line that polling is there to protect |
| Date the excess ahead | Not built. A reader then asks from a second in the future, and misses what her other device signs meanwhile |
| The signer keeps her last event for a second that has room | Built. It leads to all the others. It costs that one event up to a second, only after 16 in one second, and only on stock relays |

An altered client can still bury its own last event, which is no more than not publishing it. The test is `nor_because_hundreds_were`.
