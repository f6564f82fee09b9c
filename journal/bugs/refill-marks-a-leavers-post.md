# A refill leaves a leaver's last posts marked as unverified (open)

**Who found it.** A model that played [a busier `rift`](lone-missed-deliveries.md). A minute after the heal, some readers had still not been shown some posts from the other side. The two authors whom we looked up had since left.

**Cause.** A refill copies the post to a relay that the reader is listening to, so it arrives as live. A live post by someone who left over 15 s ago may be backdated, so it is stored as unverified, and the reader is told of a gap.
The same envelope in the backlog of a relay that returns would be shown, but it is not fetched twice.

**Not fixed.** Nothing was built. Believing the date while any relay is unread would let a leaver write on for as long as one relay is down. Forgetting the envelope, so that a backlog can bring it again, looks sound, but must not have every relay's announcement fetch it once more.

**Test.** `hostile::silent_losses::a_leavers_post_is_shown` is expected to fail.
