# Checking new relays

## The problem

The list of relays can be changed only through a majority of those on it. An independent review mistyped a relay while creating a
community, and was left with one that could never be saved or corrected.

## The decision

`create` and adding a relay first try each new one with what a community will really do: connect, write a small event, write one of the
largest size, and read both back. Nothing is changed unless all pass.

- **Real writes, not the relay's NIP-11 document.** The document is optional, and says nothing of a full disk or a proxy's frame limit.
- **Stored events, not ephemeral ones.** A relay can pass on ephemeral events while its disk is full. The check deletes its events
  afterwards (NIP-09), and signs them with a key that it uses once.
- **Two sizes,** so that "refuses everything" and "refuses large events" get different messages.
- **No way to override it.** A relay that fails can be left out now and added later.

**A wrong guess.** The first version tried to connect once. In the black box it called good relays unreachable in three of four
runs of `create`, because their proxies had dropped its first connection. The client itself never noticed such drops, since it reconnects. The
check now tries three times, half a second apart.

The check keeps mistakes out. It does not help a community that has lost half its relays later, and a relay can pass it and then lie.
