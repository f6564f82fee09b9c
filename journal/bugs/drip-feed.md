# A moderator put off her own ban without end

**How it showed.** She signed a rotation with no parent, and kept adding events where only a search finds them. With one slow relay, the owner's ban was not signed in 90 s.

**Cause.** A ban of staff waits until the log is whole, so that it voids nothing that was saved. A search that keeps finding events never ends.

**Fix.** Once a gap has been open for 15 s and has taken more than three passes, a queued ending of a term goes ahead of it. An honest log takes few passes however slow the line is. After five minutes any gap gives way. Messages and rotations still wait.

The first fix stopped waiting only for the target, and only in a client that had caught up once. It left four ways round, all closed now. She could feed an owner who had just started. A puppet could feed or flood for her. She could race a rotation that was queued before the ban. And `moot ban` waited for as long as the log grew before it queued anything.

**Tests.** `security/drip_feed`, `security/drip_feed_at_start`, and in `hostile::obstruction` `feeding_the_log` and the two `nor_does` tests. A puppet's flood has no test.

**Cost.** Under attack a ban takes about 15 s, or 30 s from the command line. What the target did in the unread part is void. Messages are held until the search [gives up on the feeder](withheld-parent.md), or, if she has help from other staff, until she is removed.
