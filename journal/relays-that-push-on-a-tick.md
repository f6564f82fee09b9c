# Replacing a subscription on a relay that pushes on a tick

**The problem.** To change what it listens to, a client opens a new subscription that asks for no stored events, and then closes the old
one. That assumes that a relay pushes an event when it stores it. strfry stores first and pushes every 100 ms, so an event in between reaches
neither subscription. An independent review lost live messages on strfry in five runs of five. Every relay in our tests pushed at once.

**Reproducing it.** The virtual clock's relays, and a front before nostr-relay-builder, now hold live events until a 100 ms tick and drop those whose
subscription has closed. With real sockets, a follower who changed channels after each of ten messages lost 2 to 6 of them, in five runs of five.

Our first guess was that rotations would show the loss, since they move a channel's address. They did not, on either relay, and the
end-to-end story passed too: a client already fetches a backlog when an address moves. Following or leaving another channel shows it.

## The options

The cost is what one change of channel downloads from three stock relays, in a channel with ten messages a second.

| Option | A fresh envelope | One dated 4 s ago | Cost |
| --- | --- | --- | --- |
| As it was | Lost | Not run | Not measured |
| The new subscription also asks for the last 2 s, up to 500 events | Arrives | Lost | 79 KB |
| **Treat the change as a lost connection** | Arrives | Arrives | 420 KB |

An envelope may be 5 s old when it reaches a relay, and clocks differ, so 2 s is too little. The code for lost connections already looks back
far enough, reads page by page, and reports a gap if it has to stop. We did not try keeping the old subscription open for a while, because no
wait is long enough for a busy relay. Our own relay pushes before it closes a subscription, so it is not asked again and costs nothing more.

The first version of the test passed with the second option too. It backdated the message and not its envelope, which is all that a relay sees.

With the fix, the tests with real sockets passed 20 runs of 20.
