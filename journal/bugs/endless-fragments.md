# A client downloaded a message that never ended

**How it showed.** A relay began a message and sent empty fragments without end. A follower took up to 980 MB and all of a core in
20 s.

**Cause.** Budgets count messages, and the WebSocket library never returned one.

**Fix.** The connection is dropped once it has brought 1 MB that no message accounts for.

**Tests.** `a_message_of_empty_fragments_…` in `crates/runtime/tests/websocket.rs`, and the story `relay/endless_fragments` in
`make relay-stalls`.

**Cost.** An honest relay that sends fragments is reconnected to once in about 100,000 of them. The liar still costs 1 MB for each
new connection.
