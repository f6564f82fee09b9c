# What others published on an honest relay was held against that relay

**How it showed.** On stock relays, a moderator published 16 large events that matched the control filter and were not envelopes. From then on
nobody could send, and the owner could not ban her. Repeating one ephemeral envelope did the same, and so did envelopes with two addresses on our
own relays. A stranger's odd events made readers and newcomers hang up on all eight relays.

**Cause.** The pool took all of these for the relay's own junk or waste, and paused its control feeds or disconnected. But an honest relay has to send them.

**Fix.**

- An odd event that staff really signed is free the first time that each relay sends it. Further copies are charged, so a liar cannot replay it without bound.
- In a query, odd events count toward the page's limit, as other junk does.
- A second copy of an envelope that also matches another stream is charged to that stream, and not to control events.
- Feeds of control events carry no ephemeral envelopes. The first fix did this only on stock relays, and the same attack still worked on our own.

**Tests.** `hostile::shut_out`, `cargo test -p folkmoot-pool cannot_repeat_without_bound`, and the stories `delivery/moderator_odd_events`,
`moderator_two_addresses`, `stranger_odd_events` and `stranger_keeps_newcomers_out`.

**Cost.** One signature check for each odd event, and staff's odd events are downloaded at every start until their term ends. The feeds
extension has a new rule for priority 1, so a relay of ours must be upgraded to be safe from repeated ephemeral envelopes.

**Not tested.** A stock relay that computes ids from differently escaped JSON could accept an odd event whose signature we cannot check. That would still be charged to the relay.
