# A member's flood made readers hang up on every stock relay

**How it showed.** An independent attack on the fix for [closed-subscription-burst](closed-subscription-burst.md) found it. A member wrote 120 KB of junk a second
in a channel. Its readers disconnected from all eight honest relays, and one could not send for 90 s.

**Cause.** Junk pauses a feed, and the gap is listed later. A stock relay sends that page whole. When its junk paused the feed again, the rest of the page was counted as bytes that nobody had asked for.

**Fix.** A page that we asked for is never waste, up to the 512 envelopes that a page can hold. Its junk is still charged to the stream, which waits that much longer before it asks again.

**Test.** `hostile::stock_tricks::a_members_flood`.

**Cost.** A lying stock relay can send one whole page of junk before that stream pauses. Under a flood, readers on stock relays still download the same junk several times, because a gap is listed with a minute of slack on each side.
