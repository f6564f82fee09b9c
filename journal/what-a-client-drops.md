# What a client drops

**The problem.** Independent reviews found three faults of one kind. The client bounded something, dropped the surplus, and
never looked again.

- A banned account published 734 KB of packs whose events wait for ever. They pushed the newest ban and rotation out of the
  fold. Their envelopes were still marked as seen and nothing cited them, so a new device went on sending under the old key.
- After nine quick rotations, a reader forgot the oldest address, and with it a message on relays that were out of reach.
- The keys of a losing epoch were sought once. If that failed, history left its messages out and called the page complete.

So we went through every bound and every single attempt in the client, with one rule: what is dropped is fetched again, or
reported as missing. Each fault below has a test in `crates/lab/tests/hostile` that failed before its fix.

## Control events

| Option | |
| --- | --- |
| Refuse a pack whose parents come after their children | Not built. It stops these packs, but single events can fill the same space |
| Forget what was seen, and probe the relays, at every drop | The reviewer's trial fix. We did not keep it: by our reading, events that are dropped again as soon as they are fetched would make it loop at the speed of a round trip |
| Remember the ids that were dropped | Not built. The attacker chooses how many there are |
| **After any drop, ask only for staff's envelopes, and read their newest again whenever the staff changes** | Chosen. A real event is usually dropped because its signer is not yet known to be staff, so that is the moment when it can be kept. The client already asks again then, and holds its sends if it is still connecting |

Known staff can lose an event too. Room is made at the cost of whoever has the most waiting, and an admin with 330 puppets
pushed out a moderator's ban of 400 accounts. Such a drop is left to the regular probes, which come every 5 s and so cannot loop.

We also wrote code to fetch again the packs that are pushed out of the stash, and removed it. The same events come loose, and
we could think of no test that would fail without it.

## The rest

| What was dropped | Now |
| --- | --- |
| Old addresses beyond eight | Searched once, when listening would have ended. The reviewer's fix covered only connections known to have a gap, and not a sender who is nine rotations behind |
| Any old address, on a connection that was dead without our knowing | Each connection keeps the address until its relay confirms the new subscription with no gap. This needed only one rotation |
| Rotations with unknown addresses, beyond 64. Anyone could sign that many | No bound: the log already holds each of them |
| The pieces of a losing epoch, after one attempt | Sought until they come, and asked of the stewards. History says that it is incomplete meanwhile |
| A key that no steward gave in six requests | Asked for again whenever something wants it again |
| Messages waiting for a key, an admission or a pardon, under a flood | Reported as a gap, but only when the key, a late admission or the pardon arrives. Reporting each drop would let any flooder make every reader fetch history again |
| Mentions held only by three relays that were down at the start | Asked for until six of eight have answered |
| Mentions beyond 500 | Reported as a gap |
| An unread mark for a message at an address since left | The eight newest old addresses are looked at too |

## What it costs, and what remains

A rotator who publishes a counting rotation that nobody can open makes every later page of history say that messages may be
locked. A client cannot tell that from a losing epoch whose keys are out of reach, and we chose the false warning over the
false "complete". Void rotations are not reported in this way, because a banned admin can sign any number of them.

By reading, we judged these safe, because the asker repeats or something else leads to the same data: secrets delivered before
their rotations, the cache of pieces, heads that only a message has named, and the stewards' queues of requests.
