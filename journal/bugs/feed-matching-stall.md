# One address stalled a relay with feeds that its envelopes were checked against

**How it showed.** A stranger opened 25,600 feeds that shared addresses and differed in their authors, and published to those
addresses. A member waited 15 s or more for an OK.

**Cause.** An envelope is checked against every such feed, on every shard, and cost its publisher no more than any other.

**Fix.** Feeds count against `--filter-values-per-client`. A table that all shards share counts the feeds and filters under each
value, and an event costs its address one more event for every 1,024 of them. That is charged when the event is admitted. Charging
after the check would let a whole burst through first.

**Tests.** `an_address_pays_for_the_feeds_…` in `crates/relay/tests/relay/one_address.rs`, and the story
`relay/feed_matching_stall` in `make relay-stalls`.

**Cost.** An address can send about 120 events a second, and 600 at once, to a channel with 13,000 readers, which also slows a
refill of it. A stranger who knows a channel's address can add about 15,000 to that count.
