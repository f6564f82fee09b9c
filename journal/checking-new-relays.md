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

## It drives the client's own pool

The first check wrote its own frames: two events and one `REQ`. Default nostr-rs-relay passed it and then carried nothing. So did a strfry
that allowed only kind 4747, a nostr-rs-relay at ten requests a minute, and one relay under three addresses.

| Option | Result |
| --- | --- |
| Add each missing frame to the check | Not tried. Two sets of frames would drift apart again, and feeds would stay untested |
| Found a throwaway community | Not tried. It leaves more behind, and a failure is only a timeout with no reason |
| Give a `Pool` one relay, and a member's streams | Chosen. Every frame but the deletion is the client's, and each step fails with its own reason |

It costs a stock relay about 60 requests and 18 events, of which one has 62 KB. Ours gets four events, and keeps three.

| Real relay, one run each | Verdict |
| --- | --- |
| strfry by default, with 20 subscriptions, and with pages of 50 | Pass. Founding on the three took 0.3 s, and a follower was shown six of six posts from wrong clocks |
| nostr-rs-relay 0.8.12 by default, and at 5 events a second | Pass |
| strfry with only kind 4747, with 10 subscriptions, or with reads that need `AUTH` | Refused, in the relay's own words |
| nostr-rs-relay at 10 or 30 subscriptions a minute | Refused: no answer in 15 s |

**One relay under two addresses.** Names and IP addresses prove nothing, since one host can run several relays and a proxy hides both. A
store's id exists only on ours, and a copied folder shares it. So each relay, those that stay included, is given an event of its own, and two
are one if each has the other's. A mirror has only one of them. A relay that is being dropped is not compared, so that a relay can change
its address. Two stock relays that copy each other within a second are refused too. An operator who keeps two stores on one disk is not
found, and nor is a second address of a listed relay that takes over 8 s to answer.

**Old dates.** A copy of chat cannot be given a new date: its signature names its envelope's key, and history is paged by date. So a move
first offers an event as old as the community. That also refuses a move whose old relays have expired all such chat, which then needs `--anyway`.
After such a forced move a new device read one message of four, with exit 0. If most of the new relays were not filled and no old one stays,
the old ones are now listed as lost, as in a rescue, so that reads say so.

The check keeps mistakes out. It does not help a community that has lost half its relays later, and a relay can pass it and then lie.
