# How readers listen

**The problem.** A message goes to eight relays, any three of which may lie, and a reader needs it once, quickly. At
Tidewater's peak one copy is 600,000 deliveries a second. And in a ban wave every control event goes to 10,000 idle
members as well, which turned out to be the larger cost.

## The options

1. **Whole events from all eight.** Simple, and as fast as the fastest relay, until the copies themselves are the delay.
2. **Whole events from a few, and nothing from the rest.** Not built. Two random relays are both liars for 11% of readers,
   and a reader cannot notice a message that it never heard of: with 1,000 senders in a channel, a hash link finds a gap
   only when the same sender speaks again, which in a quiet channel is never.
3. **Whole events from one or two, ids from the rest**, as in Plumtree. The reader fetches what is announced and does not
   come, and replaces a primary that does that often. It needed the `have` extension, which [feeds](../docs/reference/feeds.md) have since replaced.
   On relays without it the client falls back to 1.

We built 1 (commit 3bb9816), 3 with two primaries (cab40b8) and 3 with one (30955e2), and played each on three 8-core VMs.
The scenario was a tenth of Tidewater for 30 s: 1,000 connected, 600 messages a second, three lying relays, a raid and two
rotations. Every run kept every promise. The third VM was slower than the others.

| | All eight | Two, and ids | **One, and ids** |
| --- | --- | --- | --- |
| p99 send-to-read, ms | 178, 166, 414 | 40, 51, 125 | **38, 45, 129** |
| Copies downloaded | 8.3 to 8.4 | 2.4 | **1.3 to 1.4** |
| An idle member, KB/s, with a relay replaying | 46 to 48 | 7.3 to 7.5 | **2.5 to 2.7** |
| Cores: members, relays and liars | 6.3, 5.9, 6.4 | 4.3, 4.6, 5.3 | **4.1, 4.3, 5.1** |

A second primary buys nothing, because after a few seconds the first is an honest one. One primary won.

## What a liar can still do

It can be primary and hold a message back. Three other relays are asked to announce within 100 ms, so one of the four is
honest, and the cost is that plus a round trip, for the three messages that it takes to be replaced. It can announce what
it will not serve, or replay old events: each such id uses up credit, and a relay without credit is not believed on its
own. It is never disconnected for lying, because with one honest relay down the quorum for sending needs a liar.

## The writes, not the bytes

The first profile had the kernel on top: about 20 µs for each socket write, on either side. In a wave each of 12,000
connections cost 21 writes a second, of which only 12 carried events. So the pace now follows the traffic. While a stream
is busy and its primary has missed nothing, the primary may hold control events for 300 ms (`linger`; any chat written to
the connection takes them along), and the others announce every 3 s. A busy stream shows up a liar within a few events
whatever the interval, and a quiet one costs one write an event whatever the interval. That makes about 5 writes a second.
It has a price: in `steady.toml` the p99 from a ban to its silencing rose from 0.05 s to 0.32 s, against a limit of 1 s.

Busy chat lingers too, for 20 ms. With that, and the mending of the wrong guesses below, a 70-second Tidewater first fitted
one 32-core machine: 27 cores busy, p50 28 ms and p99 250 ms. We then tried a longer linger for control events, with the
lab's passive members on threads of a lower priority. That gave 270 ms on the same machine, and was not kept.

Later the primary's linger for control events became permanent, except for staff. It counts from the last write, so a lone ban
never waits for it, and a wave no longer begins with six seconds of 120,000 writes a second. One miss no longer ends the busy
pace either: a relay's hiccup had sent all its members back to prompt announcements for 15 s, at four times the writes.
[Carrying Tidewater](carrying-tidewater.md) has the rest of that round, and [recovering from overload](recovering-from-overload.md#asking-for-less)
the slower pace of a congested relay. In a wave the linger is [now 500 ms](room-to-spare.md).

## Wrong guesses

- **That a miss is the primary's fault.** Three ways it was not, each of which made overload feed itself. Events that the
  *last* primary had dropped were charged to the new one, so one liar set off a cascade through all eight: a short
  Tidewater showed 32,000 new subscriptions a second. When every relay was slow, every primary "failed" in turn; now the
  grace doubles after the third. And a client short of CPU read the small announcements on time while the primary's
  socket backed up, so it fetched everything a second time and never recovered. On 14 VMs that left some readers 50 s
  behind until the load stopped. Now the driver says when it has left frames unread, and announcements wait.
- **That a replaying relay is harmless**, since copies are dropped. As a primary it cost an idle member 50 events a second,
  and made the stream look busy, so that a withheld rotation took 2.6 s to be noticed. A stale event now costs credit.
- **That a frame received proves the connection is fresh.** After a sleep, it proves only that the buffer was full. Freshness
  counts from when a question was *sent*.
- **That a follow can start at an instant.** On 11 VMs, 12 of 42 million deliveries were missing, each due within 26 ms of its
  reader following the channel. Two machines do not agree on which came first. A follow now reads back a second.
