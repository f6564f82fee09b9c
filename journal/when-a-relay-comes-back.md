# When a relay comes back

**The problem.** `tidewater-relay-killed` rode out the loss of its busiest relay, and fell behind for good within seconds of that relay's
*return*. On [many machines](real-faults-on-many-machines.md) some clients went on downloading at full speed for as long as we watched after the
load had stopped, and one reader never showed three messages.

**How we knew.** A 125-s cut with 12,000 connected failed in the same way, and a throwaway build counted its requests and bytes by purpose.
Reconnecting cost 21 MB/s for a few seconds. But chat *fetched* rose from 6 to between 51 and 193 MB/s and stayed there, and the lab's readers went
from 7 cores to 13.

A client asks a relay that it reconnects to for the ids of all that it may have missed, from 15 s before the connection was lost. It remembered
the last 28,000 to 56,000 ids, which at 600 messages a second is about a minute. After a minute's outage it had forgotten the start of that
list, downloaded it again, and by remembering those forgot the next. In the lab, a reader that far behind had also dropped out of
the signature checks that its process shares, and so fell further behind.

## The options

- **Skip the listing if the other seven relays were heard all the while.** Whatever a majority saved has then been announced by an honest one. But
  a message is saved at three, and under overload several connections have gaps at once. Not built.
- **Have the relay list by arrival**, from a cursor. That is an index more for every event, and no help on other relays. Not built.
- **Remember more than a listing can hold.** Chosen. A listing stops at 100,000, and a client now remembers at least 285,000 chat ids, in 3.5 MB at
  most, and beyond those the ones from around each lost connection. What comes live is looked for only among the newest.
  We first kept 112,000, which did for one machine, but a slow relay takes minutes over a listing.

Members also take up to 20 s longer to try the only relay that is out of reach, as long as all seven others have been answering. Losing another
ends that at once.

| The same cut, one run each | Before | After |
| --- | --- | --- |
| p99 send-to-read | 13 s, with two promises broken | 117 ms |
| The worst 10 s | 21 s | 0.33 s |

The whole scenario then passed with a p99 of 58 ms, and 172 ms in its worst 10 s (832e3ba).

## Two ways in which messages were lost

Both were silent, and both now have tests that fail without the mend (`tests/hostile/gaps.rs` and `backlog.rs`).

- **A later gap hid an earlier one.** Opening a channel asks every relay for the last second, and one that does not answer is noted as owing from
  that moment. If its connection was then given up, the client kept that note and dropped the older one, that nothing had been heard from it for half
  a minute. An independent review found this. It fits the three messages, which were all in the last half of one second, as if at the edge of a listing.
  That run left nothing by which to prove it.
- **Chat that overflowed while its rotation was unknown was taken for junk.** A reader holds 8 MB of envelopes whose key it lacks, and fetched the rest
  again only if the key named a rotation that it knew. In the test 2,149 of 3,000 messages were lost.

## Why some clients seemed to ask for ever

We found no endless loop, but four things that each made a slow relay's listing longer, or began it again:

1. Each channel that was opened started the listing again from the top. It now runs to its end, and what was added follows it.
2. It went on covering channels that had since been left, whose messages were of course all new.
3. An overflow, as above, made the client forget every id that it knew. It now forgets only what it dropped.
4. The forgetting that we began with.

The same review had three liars starve an honest backlog for as long as they liked, by serving their own junk slowly. What is announced live no longer
takes up the room that backlogs share.

**Left as it is.** A listing covers a newly opened channel from the start of the gap, and not only from when it was opened.

## Wrong guesses

- **That it was a stampede of reconnections.** We had read that in the code, and it was the smaller part.
- That the three lost messages came from the two holes that we had closed by reading. They may have, but neither was ever reproduced.
- That stopping one relay again and again on one machine would bring back the endless fetching. We ran two such trials at once, filled the disk before either
  ended, and learned only that neither showed it in its first four minutes.
