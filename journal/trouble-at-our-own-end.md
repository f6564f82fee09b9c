# Trouble at our own end

**The problem.** The client was built to distrust each relay by itself: each has its own wait before reconnecting, and its own deadline in a search. But when
a member's network drops or its process is paused, all eight seem to fail at once, and it blamed them one by one. Two failures of the
[independent check](runs/first-transport.md) came from that, and we had misread both.

## A join that took 5.4 s

`return-after-200-epochs` had one join of about 4 s in most rounds, and at last one of 5.4 s against a limit of 5.

**How we knew.** With every frame of every newcomer logged, the slow one lost all its connections 0.68 s into its join, in six runs of six. The scenario's own churn
cuts it off then, for 2.14 s. In the two rounds with no slow join it had presumably got in before that. The rest of the time was ours. Each link's wait had doubled five
times by then, a quorum needs five links, and one that had just missed the network's return waited 2 to 3 s more.

| Option | Verdict |
| --- | --- |
| Leave the time offline out of the figure, or spare newcomers the churn | No. That would have passed the test and left the wait |
| Shorter waits | No. Every member would try a dead relay more often, all the time |
| Spread the links' attempts evenly, so that one is always soon | It finds the network sooner, but a quorum still takes five. Not built |
| **When a relay answers while most are lost, try all the others at once** | Chosen |

On the virtual clock, with no round trip, for 100 outages of 1 to 20 s and five members:

| From the network's return until a member can send | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Before | 1.68 s | 2.54 s | 3.02 s | 3.15 s |
| After | 0.30 s | 1.15 s | 1.95 s | 2.16 s |

In the scenario, twelve runs of each in alternating fours, the slowest join went from 3.81–3.94 s to 3.39–3.81 s, of which 2.82 s are over before the network is back, and the two independent rounds since both had 3.82 s. That is a small gain, since
this outage ends just before most links' fifth attempt. But the miss took four of the eight links being unlucky, and now takes all eight.

**What it costs.** A liar that comes and goes can have an absent relay tried more often while most are away: at most 66 times in two minutes in an independent review's seven patterns, against 37.
**Left as it is.** An attempt that is hanging, because packets are dropped and not refused, is not begun again. It goes on at the kernel's pace, for up to 10 s.

## Holes in history

`history-across-epochs` once broke `retrievable` 14,798 times, on a machine that was overloaded by mistake.

**How we knew.** Overloading a machine again did not bring it back. Stopping the lab's workers at random did: `SIGSTOP` for up to 0.7 to 8 s, and `SIGCONT` for up to 10 to 50 ms, over and over.
A reader that came back found its deadlines passed, gave up on the relays whose answers it had yet to read, and ended the page with what the quickest had said. The quickest are the liars, who have less to send.

| Eight such runs each, with the same ranges of pauses | Runs that broke `retrievable` | Pages with three or more relays unanswered |
| --- | --- | --- |
| Before | 2 | 85 of 2,518 |
| After | 0 | 0 of 2,552 |

The first failure left nothing by which to prove that it was the same.

| Option | Verdict |
| --- | --- |
| Have the lab ask again when a page says that it is incomplete | No. Every app and bot would have to do the same |
| Stop the deadlines while we are not running | It does not cover connections that were lost meanwhile. Not built |
| Ask again whenever a relay has not answered | One that hangs would make every page four times as slow |
| **Ask again if we were interrupted**: 250 ms late for our own timer, or cut off from a majority | Chosen. It costs a list of ids, and three liars cannot bring it about unless two other relays are down |

An independent review then found a worse one, which **claimed to be complete**. A member who slept through a rotation that moved the channel, and asked for a page on waking, asked at the old address.
All eight relays truthfully said that nothing was there. A page now ends only once a majority has shown its newest control events since the reader was last interrupted, and is searched again if there is a new address.
A second review found two more ways to the same false claim: a log that took over 5 s to come, which is now waited for, and a member without the current key, whose page now says so.

The app had six more, now with tests (`web/tests/holes.spec.ts` and `feed.spec.ts`):

- It spoke of an incomplete page only if that was the channel's first.
- Reading on from a search result showed only what the device had, which for a mention in an unopened channel is next to nothing. Relays list only backwards, so it now looks for a second from
  which one fetch reaches back to the reader, guessing from how busy the last try was.
- History that had been fetched for one jump was spliced into the window of the next, and for a while into that of the newest.
- Someone who had scrolled up was not told when more had been missed than could be fetched.
- A late post in a full window could push out the row from which the next page was being read.

## Wrong guesses

- **That the newcomer waited for a lost part of the log, behind some 3-s timer.** We had traced its state and read "catching up", without asking why it had been offline just before.
- **That the history was the lab's mistake**, since the client did report the relays as unanswered. It reported them for its own absence, and the app did not pass that on.
- That being short of a majority means that we are cut off. Three liars beside one dead relay could fake that, and make a page take 116 s instead of 30.
- That any interruption may restart a wait. With half the relays down, one liar that kept hanging up could then keep a page open for ever. Only our own pauses restart it.
- That a page may wait for a gap in the log for as long as sends do. Without a quorum nobody gives up on a gap, so that was for ever. A third review caught it, after every scenario and seed had passed.
