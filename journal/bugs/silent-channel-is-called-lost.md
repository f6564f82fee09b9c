# A silent private channel is called lost (open)

This is the price of [a fix for emptied relays](emptied-relays-answer-is-final.md).

**How it shows.** Nothing is said in a private channel until every relay has been replaced. Reads then call that time lost. So do the public channels, if all were silent.

**Cause.** One envelope from before the oldest store is the only sign that the channel was refilled.

**Why it is open.** If no member was online during the replacements, the relays hold exactly what they would had its posts been lost, so no fix is possible. If one was, [her marks](empty-refill-leaves-no-mark.md) could show it.
That was not built: a member's marks are not believed after a removal or by staff, and staff's expire, so the alarm would come back.

**Test.** `hostile::emptied_pages::a_channel_that_was_silent`, expected to fail.
