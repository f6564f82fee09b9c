# Many addresses together can exhaust a relay (open)

**How it shows.** Strangers at several IP addresses each store all that one address may, until an open relay's quota or disk is full. It then refuses members' events too, with `error:`, and raises its alarm.
It keeps and serves what it has. Chat goes on while three of a community's relays still take messages, and staff actions while a majority does.

The same went for the connections of any relay, open or not: it took no more once strangers held all that its open files allow. By reading, it goes for the processor too.

**Cause.** [The limits](relay-stalls.md) are on each address. A thousand strangers send an open relay the same frames as a thousand members.

**What is fixed.** One address can no longer fill the disk, and on a relay that lists its communities no number of addresses can: see [sharing a relay's disk](../sharing-a-relays-disk.md).
A relay with no connection left now drops some of the networks that hold most. So filling the service's 262,000 takes some thousands of networks that keep to four on each thread, and one IPv6 /48 is one network. That costs nothing until it is full.

Passes could give members first claim on the rest, but only those who publish show one, and the pass itself needs a connection and a signature check. That was not built. An operator can lower `--publishers-per-client`, and block addresses at the proxy.

**Test.** `a_few_addresses_that_take_every_connection_keep_no_member_out`, in `crates/moot/tests/relay.rs`. The end of `shares::one_address_leaves_a_quarter_of_the_quota_even_after_a_restart_and_many_raise_the_alarm` is expected to fail. No test shows the processor.
