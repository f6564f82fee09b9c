# One address could stall a relay

**How it showed.** A stranger with one address, within the default limits, delayed a member's OK or list by 8 to 30 s with
deletions, filters, queries, feeds or tags. Deletions also took the relay past 1 GB.

**Cause.** Every limit was for a connection, and an address has 256. Connections took turns, and addresses did not. Some work was
not counted at all: parsing the targets of a deletion, parsing large events and merging results in a scan, searching the log for a
feed that matches nothing, and [checking an event against filters](feed-matching-stall.md).

**Fix.** A deletion checks the author in the index, may remove only so much, and ends a commit that has removed much. Scans count
parsing and merging. An address has one allowance for publishing and one for filters, takes turns with other addresses, and has
its long searches of the log paced. [The relay's document](../../docs/reference/relay.md#one-address) has the numbers.

A first fix bounded each connection's turn by time. Many connections still added up, and searches held the log's lock against
every publisher.

**Tests.** `crates/relay/tests/relay/one_address.rs`, the tests of slices and deletions in `crates/relay/src/tests.rs`, and those
in `shard/gate.rs` and `shard/rota.rs`. `make relay-stalls` measures the waits on a release build.

**Cost.** Three new settings, which a large campus may have to raise. Each event takes a lock that all shards share. A list that
names a closed write key can take one more trip to a reader thread. The effect on throughput was not measured. Somebody with many
addresses can still use up a relay.
