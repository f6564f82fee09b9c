# Recovering from overload

**The problem.** A client that distrusts its relays asks a second one whenever the first is slow. When all are slow because they
are full, that keeps them full. On [41 VMs](real-faults-on-many-machines.md) Tidewater tipped over at one rotation, and was no better
50 s after the load had stopped: the relays were taking in four times their usual bytes, with nobody typing.

**How we looked.** We stopped all eight relays for some seconds at peak (`kill -STOP`), and counted every request and byte by its
purpose in a throwaway build. In MB/s over all members, with 5,000 connected and the relays held to seven cores:

| | Calm | After a stop of 6 s, as it was | … and mended |
| --- | --- | --- | --- |
| Chat from the primary | 285 | 95 to 275 | 316 to 338 |
| Chat fetched | 5 | 57 to 246 | 86 to 117 |
| Control events fetched | 2 | 47 to 103 | 22 to 40 |
| Packs and keys | 90 | 84, rising to 837 | 131, falling to 29 |
| The worst return | 3 MB | 55 MB | 9 MB |
| Outcome | | Never recovered; five promises broken | p99 under 50 ms again after 31 s, with the load still on; every promise held |

These are one run each, and a build took cores from the first. The same test with 13,000 connected and a stop of 12 s had also
failed to recover, with no build running.

## Four loops

1. **Chat came twice.** The primary's stream was seconds behind, the small announcements were not, and so everything was fetched as well.
2. **A slow fetch went to the next relay**, and so on round all eight, while the first answers were still on their way.
3. **One gap in the log followed another**, which looked like one gap that would not close. Each pass then dug twice as deep, until
   members who lacked only the last few bans were downloading every pack.
4. **Unsaved messages were sealed again** after 5 s, each new one starting from the shortest wait, while the first copy was in a queue.

## The options

- **Longer timeouts.** A lying primary then costs that long, always. We had once tried a grace of 4 s, and had plateaus at exactly 4 s.
- **A budget for retries**, as RPC libraries have. But a liar that drops 30% uses up the budget, and the client must go on fetching.
- **Let relays say that they are busy.** A liar would say so.
- **Believe what more relays do than can be liars.** Chosen. Three of eight can be slow on purpose, but the fourth slowest is honest.

So the client measures how long its questions are taking on each relay, open ones included, and the fourth slowest, less what is
usual, is the **strain** (`net/strain.rs`). Twice that is added to every wait for a relay: up to 10 s, and 3 s for control events. Under
strain it keeps its slow pace, and it keeps and waits for a primary whose dates show that it is working through a backlog.

A gap's depth is now counted from the events that were waiting when the search began. And a sender whose message takes 2 s to be saved
goes one at a time, with one more for each that is quicker, so the queue forms in the outbox, where nothing in it is sent twice.

In `tests/hostile`, a returner whose relays all lag by 6 s downloads under 1.2 times the usual, where it had downloaded 7 times. A sender
with no acknowledgements for 30 s seals under 12 envelopes, and had sealed 72.

A backlog of chat is now fetched 1,000 messages at a time. It had been 8,000, which fills a phone's line for seconds, so that a member who
reconnected put all its own relays under strain. With 32 readers on phones, reconnecting through a wave, the slowest adoption fell from
1.3 to 0.7 s and the p99 of silence from 1.2 to 0.4 s (one run each, side by side).

## Asking for less

That stopped clients from adding much to an overload, but nothing made them ask for *less*. [On 200 VMs](real-faults-on-many-machines.md) the relays ran
out of packets a second, and stayed out for as long as the wave lasted. The liars' traffic trebled there. An honest primary that was seconds late was ranked
no better than one that had withheld, so members went back to the liars, and fetched what those dropped one request at a time.

- **A standing queue slows the pace.** If three answers in a row from the primary, over two seconds, are 50 ms slower than its best, the client asks it to keep chat
  back for 100 ms instead of 20, and control events for 700 instead of 300. This is CoDel's test: a burst lets some answers through quickly, and a queue none.
- **A late primary is forgiven** if the event comes before its next answer, however long that takes. A liar that delays events answers at once.
- **Doubt is cheaper.** A primary that had missed twice used to put a busy stream back on the calm pace, at up to four times the writes. Now only chat's prompt
  announcements quicken.

Leaving it to TCP, by turning Nagle's algorithm back on, would have cost every message a round trip. We did not try it.

At first any strain at all counted as congestion. A rotation's burst then put readers on the slow pace for 15 s, and Tidewater's p99 went from 54 to 93 ms (bb74734).

What a relay's return did, and the messages that were lost, have [an entry of their own](when-a-relay-comes-back.md).

## What it has not mended

No pace helps a machine that is simply too small. The 65-s cut with 13,000 connected needs about 25 cores. Held to 24 it kept every promise, with a p99 of 860 ms. Held to 20
it broke adoption and silence. One run each, at c324b29 and after it.

## What it costs

Three liars and one honest relay that hangs can pass for an overload, and hold a reader's chat back until the dead connections are
dropped, within 10 s. Three alone cannot. Both have a test.

Recovery is still slow: half a minute for a stop of 6 s, with relays that were three quarters busy. A quarter of chat is still fetched
needlessly meanwhile. The run above came before the rule about keeping the primary, which was aimed at that and is not measured singly. At first that rule kept
any primary, a liar too, which may have had a part in the failed runs at 6fdccc0 and 2cc5b5d.

## Wrong guesses

- **That four primaries failing in turn also proves an overload.** An independent tester had three liars frame the honest ones with junk,
  become primary, and drip old events, which held a rotation back for 15 s. That evidence is no longer used. The same tester found an older
  hole: any event that a relay served renewed all its fetches, so a drip of junk kept a rotation for 29 s. Urgent fetches now have a deadline.
  A second tester then had two liars stall and refuse in turn, for 38 s, since only an empty answer sent a fetch on to a new relay. Now any
  holder that has not been asked goes first. `tests/hostile/patience.rs` has all three, among other plots.
- That the doubled chat was the loop. It was the first, but it was bounded; the packs were not.
- That the earlier fix had dealt with this. It covered a client that is itself late, and here the clients were idle.
