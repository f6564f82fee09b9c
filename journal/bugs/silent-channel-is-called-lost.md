# A silent private channel is called lost (open)

This is the price of [a fix for emptied relays](emptied-relays-answer-is-final.md).

**How it shows.** Nothing is said in a private channel until every relay has been replaced. Reads then call that time lost. So do the public channels, if all were silent.

**Cause.** Only an envelope from before the oldest store shows that the channel was refilled.

**Why it is open.** If no member was online during the replacements, the relays hold exactly what they would had its posts been lost, so no fix is possible. If one was, her marks might show it.
That [was built and undone](whole-history-is-called-lost.md), since it let a real loss pass for whole.

**Tests.** `hostile::emptied_pages::a_channel_that_was_silent` and `e2e::relays::a_channel_that_was_silent`, expected to fail.
