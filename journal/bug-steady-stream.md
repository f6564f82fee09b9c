# A steady stream from a moderator puts off her ban on a slow line

**This bug is open.**

**How it shows.** On eight stock relays, a moderator publishes 15 KB a second among the control events. The owner, on a line of 1 Mbit/s, orders her ban, and two minutes later it is not signed. At 500 bytes a second it is.

**The cause.** Whoever is to end a term stops reading a junior who publishes over 16 KB a second. But each stock relay sends its own copy, so less than that fills the line, and no sync is answered in time.
Events that are not envelopes are not counted at all.

**What was tried.** Once the ending had waited for 15 s, the signer also stopped reading juniors who had streamed over 1 KB a second. That rule took effect, and the ban was still not signed.
By then the line was so far behind that the client hung up, and it went on to download megabytes more. We did not trace what those were, and took the change out.
The test's line is one queue for all the relays, which is harsher than eight connections that share a line. It has not been played on real processes.

**Test.** `hostile::stock_tricks::a_moderators_steady_stream`, which is expected to fail.
