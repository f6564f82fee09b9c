# A silent private channel is called lost (open)

This is the price of [a fix for emptied relays](emptied-relays-answer-is-final.md).

**How it shows.** Nothing is said in a private channel until every relay has been replaced. Reads then call that time lost. So do the public channels, if all were silent.

**Cause.** Only an envelope from before the oldest store shows that the channel was refilled.

**Why it is open.** If no member was online during the replacements, the relays hold exactly what they would had its posts been lost, so no fix is possible. If one was, her marks might show it.
That [was built and undone](whole-history-is-called-lost.md), since it let a real loss pass for whole.

**After an outage.** A model that compared two builds from outside found this price of [reporting what was lost while a relay was down](majority-restored-while-the-third-was-down.md). One of three relays restarts for 2 s with no steward online, and only a private post follows.
The other two are then wiped in turn, and a steward refills each. Reads of a public channel exit with 4 though nothing is missing, since no public post or mark shows that anyone was online after the outage. With a steward online at the restart they are whole.

**Tests.** `hostile::emptied_pages::a_channel_that_was_silent`, `hostile::lost_posts::a_restart_that_only_a_private_post_follows` and `e2e::relays::a_channel_that_was_silent`, expected to fail.

**Since the verdict.** Silent spans are tallied too, so under [one verdict](../one-verdict.md) this is left only where nobody who is in the channel was online to tally it.

**How it ended.** What is left [has no fix](../a-verdict-right-both-ways.md#what-cannot-be-known).
