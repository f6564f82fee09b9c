# Members stopped hearing staff who had been busy

The fix for [a moderator's stream](stream-delays-members.md) caused this. It took two or more stock relays, and no hostile staff.

**How it showed.** An admin rotated 40 private channels five times over, and then the community. With three relays hiding events, a member sent under the old key in two of eight tries.
And after a moderator had banned 4,000 raiders, a member missed a ban that she signed in the same second as another.

**The cause.** A member took 64 KB of rotations for a flood, stopped listening to that signer's, and left them out of the sync before a send. It then asked one relay a second for her newest two events, from the second after the last that it had.
So it never asked for the rest of that second, and nothing need cite those.

**The fix.** An envelope that holds a rotation never counts as junk at that address, so an honest signer's rotations are always heard and synced. Once she has paused for 2 s, each relay is asked once for up to 64 events of her last second.

**Tests.** `hostile::busy_staff`.

**The cost.** No more requests, but a member downloads her last second from each relay, within 32 KB a second and a burst of 512 KB. One answer can overshoot that, by up to 3 MB. A hostile stream of rotations fills a slow line again, as it did before the earlier fix.

**Not covered, by reading.** Of more than 64 events in one second, the last may be missed until something cites it, or for five minutes.
