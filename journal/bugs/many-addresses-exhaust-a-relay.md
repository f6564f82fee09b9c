# Many addresses together can exhaust a relay (open)

**How it shows.** Strangers at several IP addresses each store all that one address may, until an open relay's quota or disk is full. It then refuses members' events too, with `error:`, and raises its alarm.
It keeps and serves what it has. Chat goes on while three of a community's relays still take messages, and staff actions while a majority does.

By reading, the same goes for the processor and the connections of any relay, open or not.

**Cause.** [The limits](relay-stalls.md) are on each address. A thousand strangers send an open relay the same frames as a thousand members.

**What is fixed.** One address can no longer fill the disk, and on a relay that lists its communities no number of addresses can: see [sharing a relay's disk](../sharing-a-relays-disk.md).
Passes could also give members first claim on connections and processor time. That has not been tried. An operator can lower `--publishers-per-client`, and block addresses at the proxy.

**Test.** `cargo test -p folkmoot-relay --test relay shares` fills an open relay from many addresses, and requires the alarm. No test shows the processor or the connections.
