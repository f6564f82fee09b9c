# A follower who restarted never saw what was waiting for its key

**How it showed.** A returning follower restarted between receiving a message and receiving its key. The message was never shown, and no gap was reported.

**The cause.** What waits is only in memory, but the stored mark had already passed it.

**The fix.** No mark passes a message that waits for a key, for its author's admission or for its turn in slow mode. None moves while some address may be unknown (`chat/marks.rs`).
After ten minutes of that, a gap is reported and the marks move on. A ban from an earlier run that turns out void is reported as a gap too.
A channel's first mark is stored as soon as it is followed. The first fix covered only keys, and let one envelope hold the marks back for good.

**Tests.** `hostile::silent_losses::a_restart_does_not_lose` and `hostile::resuming`.

**The cost.** A start may fetch again what it already has. Someone with a key can cause a gap to be reported every ten minutes. While the member lacks the current key of any of its channels, no mark moves.
