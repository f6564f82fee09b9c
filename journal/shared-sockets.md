# One socket to a relay for all of a member's communities

**The problem.** Each community has its own client, and each client dialled every relay. Ten communities on the same eight relays kept 80 sockets open, each with its own handshakes and keep-alives.

**The floor** is one socket for each relay, and no byte more on the wire for a member of one community.

## The options

| | Sockets | Why not |
| --- | --- | --- |
| The client renumbers subscriptions and feeds, and the relay is unchanged | 8 | A connection's limits would be shared: 16 requests at a time, its passes, and what it has deferred. A join or a flood in one community would hold up the bans of another |
| A marker that switches the community which the next messages are for | 8 | The relay has one queue for each socket, so a community that is not read blocks the others. Every part of the relay would have to know of it |
| **A WebSocket's byte stream inside each [lane](../docs/reference/lanes.md)** | 8 | |

A lane is served by the same code as a socket, so every limit, fault and test of a connection holds for it. The pool does not know of lanes at all. The relay's pings for proxies give each lane a window for nothing.
Lane 0 is the socket as it began, so the first community pays no round trip, and a home with one community never sends a lane message.

Only the last was built.

## Who is linked

A relay sees that the communities on one socket have a member in common. It could guess that from the address and the timing before, but not behind Tor or a shared address.
So two homes never share, and a member can keep her communities apart. The [threat model](../docs/security/threat-model.md#shared-sockets) has the rest.

## What it costs

- On a relay without lanes, all communities but the first wait for its dial before they make their own.
- All communities lose a socket together.
- The short connections for a member's devices are not shared.

## Wrong guesses

- **A lane ends as a socket does.** A closing connection waited for its socket to become writable, which a lane never signals. Each one stayed for 30 s and counted against its address. The relay's tests found it.
- **A community can go back to the socket that the others still use.** It left because the socket seemed dead to it. Rejoining would make that verdict void, so it dials a new one.
