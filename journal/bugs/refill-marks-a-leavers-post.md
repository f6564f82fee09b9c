# A refill leaves a leaver's last posts marked as unverified

**Who found it.** A model that played [a busier `rift`](lone-missed-deliveries.md). A minute after the heal, some readers had still not been shown some posts from the other side. The two authors whom we looked up had since left.

**Cause.** A refill copies the post to a relay that the reader is listening to, so it arrives as live. A live post by someone who left over 15 s ago may be backdated, so it is stored as unverified, and the reader is told of a gap.
The same envelope in the backlog of a relay that returns would be shown, but it is not fetched twice.

**Not fixed.** Nothing was built. Believing the date while any relay is unread would let a leaver write on for as long as one relay is down. Forgetting the envelope, so that a backlog can bring it again, looks sound, but must not have every relay's announcement fetch it once more.

**Test.** `hostile::silent_losses::a_leavers_post_is_shown` is expected to fail.

**Fixed later.** Forgetting the envelope would not have been enough, since the store never lifts "unverified". If some relay has been unread since the post's date, the post is now judged as that relay's backlog would be, and marked `unsynced` until one such relay is heard again.
With every relay read, it is unverified as before. While one stays down, a leaver can backdate marked posts until the next rotation, as he could for any reader who was away. The test now passes.
