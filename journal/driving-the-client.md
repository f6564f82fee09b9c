# Driving the client

## The problem

The lab runs the same driver as the product, 13,000 times on one machine, with 8 sockets each. A task and a channel for each
socket, the usual shape, would mean 100,000 tasks and two wake-ups for every frame.

## The design

One future owns the client and all its sockets. Each socket has a waker that sets a flag, so a wake-up polls only those with
news. Everything readable goes in before any output comes out, and each socket is flushed once. There is one timer, and it moves
only when the deadline comes nearer, since nearly every frame pushes it back. These were reasoned, and not timed against the
usual shape.

**Buffers** were measured. tungstenite starts at 128 KB a socket, which can be set, and never shrinks, which cannot. Every
client reads some large packs once and small frames ever after. With 2,000 sockets that had each read one 42 KB event:

| | Resident memory a socket | At 104,000 sockets, by multiplication |
| --- | --- | --- |
| 4 KB to start with | 48 KB | 5.0 GB |
| And replaced after a large frame | 5 KB | 0.5 GB |

Between messages the library's state is only its buffers, so it can be replaced, but it does not say whether part of a frame is
in them. The driver counts the bytes read and subtracts each message's shortest encoding. Odd framing can only leave the count
too high, and then the buffer merely stays large. Without that check, the test that cuts frames at awkward places fails.

The handshake is hyper's, which the NIP-11 request needs anyway, because that hands back the bytes read past the handshake.

## What the end-to-end tests found

The first run of the tests in `crates/moot/tests/e2e`, with real processes, passed 18 of 29. These were the product's fault,
in that run or soon after:

- **Replacing every relay lost the history.** Stewards refill a relay from the others on the list, and the old ones were no
  longer on it. The list now holds old and new together until the new are filled (`Community::set_relays`).
- **A kick erased all that its target had ever said,** for anyone who fetched it later. The reason was good, since the removed keep
  their old keys and can backdate, but it broke the promise that a saved message stays retrievable. History dated before the removal
  is now kept and marked unverified. It is never announced as news and cannot edit a post that was seen in time.
- **Slow mode was forgotten between commands,** so `send` said "saved" of a message that every reader would hide.
- **An unbanned account still needed approval,** like a kicked one.
- **`approve` did not wait for the requests to be read,** and of two requests made in one second, one with an expired invite
  shadowed a good one.
- **On nostr-rs-relay nobody could join,** although nostr-relay-builder worked. It sends no EOSE for `"limit": 0` and no OK for an
  ephemeral event, so clients took it for dead every 10 s. On relays that we know nothing of, a subscription now also asks for one
  event that cannot exist, and no answer is awaited to a steward's presence.

Two fault tests were themselves wrong, and an independent review checked their replacements. One counted a refilled relay's
events, answered requests included; it now wants every other event back under its id. The other erased a racing ban from the
only relay for good, and then waited for someone to see it void.
