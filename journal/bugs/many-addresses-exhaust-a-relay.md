# Many addresses together can exhaust a relay (open)

**How it shows.** Strangers at several IP addresses each publish all that one address may, until the relay's quota or disk is full. It then refuses members' events too, with `error:`.
It keeps and serves what it has, and never says OK to what it has not stored. Chat goes on while three of a community's relays still take messages, and staff actions while a majority does.

By reading, the same goes for its processor and its connections. And the limits are on rates, so one address can fill a disk alone: at the defaults it may publish about 25 MB a second.

**Cause.** [The limits](relay-stalls.md) are on each address. The relay has no authentication and knows nothing of communities, and members' envelopes are signed with keys that it cannot link to anyone.

**Why it is not fixed.** A thousand strangers send such a relay the same frames as a thousand members. To tell them apart it needs something that is not built, such as a list of allowed communities, or payment. That has not been tried.
An operator can lower `--publishers-per-client`, and block addresses at the proxy.

**Test.** `cargo test -p folkmoot-relay many_addresses` is expected to fail. After one address has spent its burst a member can still publish, and after three have the member is refused. No test shows the processor or the connections.

**Cost.** None, since nothing was changed.
