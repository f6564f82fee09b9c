# A relay that came back from a backup never got its chat back

**How it showed.** Each of eight relays was restored in turn from a backup that was older than one message. The message was then on none, and `moot read`
exited 0 without it. A relay that was merely down never got what it had missed either.

**Cause.** Chat was copied only to a relay that lacked the start of the log. One event stood for the whole relay, for every scope and for every source.
The same cause is behind [refill-dies-with-its-steward](refill-dies-with-its-steward.md) and [refill-skips-private-channels](refill-skips-private-channels.md).

**A first fix** refilled a relay whose positions showed a loss. That took a steward who was running before and after, and a relay with feeds.

**Fix.** Relays are now [compared](../../docs/reference/protocol.md#comparing-relays) by the ids that they list, and each is sent what it lacks. A mark on the relay itself,
written last, says how far that has been done for each source. A backup brings back the marks that were true of it, so nobody need have seen the loss.

| Also considered | Why not |
| --- | --- |
| Compare everything at every connection | A stock relay sends whole envelopes, so each start would download all history eight times |
| Keep how far we got on the steward's disk | It cannot tell that a stock relay was restored |
| Believe only one's own marks | Nobody could forge one, but every member would list all history once |

Our first version was too slow beside a stock relay. Pages there start small and grow while they are quick, but the comparisons take turns on each connection, so none was quick and all stayed at 16 envelopes.
The time allowed now grows with their number (`a_refill_from_far_away_stock_relays_…`).

**Tests.** In `hostile::refills`: `restoring_every_relay_in_turn_…`, `a_relay_that_was_only_down_…`, `what_only_an_absent_relay_held_…` and
`relays_of_both_kinds_…`. Others there try liars and a stranger who publishes old marks again. The story is `promises/old-relay-never-catches-up`.

**Cost.** A new payload, the mark, which older clients never ask for. Relays that have no marks yet are compared in full once. After each connection, and every ten minutes, a
client reads up to four marks from each relay for each of its scopes, and may list what was said since. That is 12 bytes a message from a relay with feeds, and the whole envelope from a stock one.
A steward writes one mark on each relay for each scope that was in use in those ten minutes. The [threat model](../../docs/security/threat-model.md#relays) has the limits.
