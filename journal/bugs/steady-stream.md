# A steady stream from a moderator put off her ban on a slow line

**How it showed.** On eight stock relays, a moderator published 15 KB a second among the control events. The owner, on a line of 1 Mbit/s, ordered her ban, and two minutes later it was not signed.

**The cause.** Whoever is to end a term stops reading a junior who publishes over 16 KB a second. But each stock relay sends its own copy, so less than that fills the line, and no sync is answered in time.

**A failed attempt.** We first only lowered that limit once the ending had waited for 15 s. A trace showed why that was not enough. The relays had half a minute of her stream queued ahead of any answer, and the steward's comparison of the relays downloaded it all again.
She could also write at the addresses of rotations and requests, or publish events that are not envelopes, and none of that was counted.

**The fix.** Once an ending has waited 15 s with a quorum connected, it gets the line to itself. The signer stops reading juniors who have been busy on any stream, reads only its peers where anyone can write, pauses its upkeep,
and connects afresh to the stock relays that are behind, which drops their queues. In twelve mixes of address, size and kind, the ban was then signed within 7 to 21 s.

**What is left.** Other members on such a line [needed a fix of their own](stream-delays-members.md). It has not been played on real processes.

**Tests.** In `hostile::stock_tricks`: `a_moderators_steady_stream` and `nor_does_a_stream`.

**The cost.** If an ending has waited 15 s on a slow line, and an honest target has lately published over 64 KB, what the signer has not read by then is void. Requests to join wait until the ending is signed.
