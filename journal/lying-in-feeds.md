# Lying in the feeds extension

The lab's liars read only NIP-01's text frames. Once the client read through [feeds](../docs/reference/feeds.md), every binary message
would have passed them untouched, and the fault scenarios would have passed without testing anything.

## One liar for both encodings

A liar decodes each binary message into records, and decides about each record as it decides about a frame. If it touches none,
the original bytes pass. Otherwise it holds the records one by one, and joins those that are due together. What to do with an event
is decided in one place for both encodings, so a lie cannot be weaker in one of them by accident.

Positions raised one new question: when an event is held back, does the `REACHED` that covers it wait too?

- For `reorder` and `collude` it waits, and so do `END`, `SYNCED` and the `OPENED` of a replacement. The checker counts these
  relays as losing nothing. A position that overtook its event would lose that event at the next disconnection.
- For `delay`, and for every lie that hides events, it goes on time. Those relays count as unreliable, and a false claim to have
  sent everything is the harder lie.

The simulator draws the seven new lies from a random stream of their own. Adding them to the old draw would have changed
every seed's plot. Now a seed has all of its old trouble, and perhaps more.

## An address for each member

Members bind their sockets to addresses in 127.0.0.0/8, with `IP_BIND_ADDRESS_NO_PORT`. Without that option `bind` picks the port, and
Linux then avoids that port for every other outgoing connection. We did not try a run without it.

## Fronts that ran out of files

A front did not notice that a client had hung up while it was not reading that client: in a black hole, while the real relay was slow to answer
the handshake, and while the real relay was not reading. Each reconnection then left one or two more files open. It now looks for the close in all three
cases. This cause was found by reading the code. Tests cover the black hole, but the failure at 14,000 connections was not played again.

## Wrong guesses

- The first recorder counted every `REACHED` outside the control log as chat's download. Stewards get one with each presence
  event from every relay, and a calm run showed an amplification of 2.4 although each message was downloaded once. A position now counts only if it follows chat or counted ids.
- The first `relays-forge` had one ban under each lie, and expected one rotation from each. Bans are batched, so seven made three
  rotations. It now orders a rotation under each lie as well.
