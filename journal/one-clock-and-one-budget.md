# One clock for patience, and one budget for background work

**The problem.** A review found that the client took its own slowness for the relays' fault, and answered it with more work. It asked again, hung up, split comparisons and read pages again. Some waits began afresh after a pause, each by a rule of its own, and those that end a connection did not. Refills, comparisons and verifying competed with keys and chat for the client's thread, since priorities ended at the socket.

## The clock

`pool::Pauses` has the times in which we did not run. A wait is `pauses.after(since, wait)`, or `io.has_waited` in the client. A pause is noticed when we are 250 ms late for a timer, and counts from when we last ran.

| Option | Why not |
| --- | --- |
| Give the pool a second `now` that stops | The pool also judges by `now` what is live and how fresh a sync is. One missed use would call a stale answer fresh. A missed wait only behaves as before |
| Begin every wait afresh after a pause, as some did | One who is late every turn then never gives up a dead relay. The pool and the searches each had a rule against that, and the two differed |
| Leave out only the time past the timer | The timer then fires at once, before any socket is read |
| Count a fixed 250 ms for each late turn | A hidden tab that is woken once a minute would need an hour to find a relay dead |

So the first pause is left out whole. Of a pause that follows at once, the time up to the timer counts. That replaced the pool's rule, the searches' `resumed`, the second try of interrupted handshakes, and reading a page again after any pause.

It does not see starvation that makes no timer late. A handshake takes several turns of the driver, of which the client hears nothing. With 450 members on one starved thread, 146 of about 7,000 attempts were given up that way.

## The budget

`pool::leisure` holds back the queries that nobody waits for, for 1 s in every 1.25 s, while urgent work is late. What such queries bring is what their owners check, fold and upload, so one gate slows all of it. Their deadlines leave the holds out, by a second `Pauses`. In the pool's model a copy makes 338 requests in 10 s, as many beside one late liar, and under a third of that when most relays are late with syncs.

| Option | Why not |
| --- | --- |
| Pause while a send is held or a key is lacking, as the review advised | After a wipe or a move, sends wait for the refill, which would then wait for them. The pool asks only whether answers are late |
| Pause altogether | A long flood, or a machine that is always short, would stop tallies and refills for good |
| Any one relay's lateness | A liar could then slow every refill fivefold |

**We did not delete the other pacers.** The verifier's pace spares the relays' lines when thousands join, a comparison's rests spare their processors, and an audit's rate spares a member's data. None of those is the client's own lateness, so the gate does not replace them.

**Not bounded.** A move counts the log's events twice, each time in one turn (`moving/survey.rs`), and `undo` walks it. A query whose connection ends still lists again from the top, since the next connection may be to another store.

On three stock relays, a new device downloaded 18.6 MB for 3.5 MB of packs, and 24 MB more about 8 s later. We guess that the second is her first comparison of the log, since such relays list nothing without sending it. It is not traced.

## What was measured

Neither change has been timed alone on real processes. Compilers kept the machine's load between 40 and 180, and took a different part of our four cores in each run.

A cut of `shortage`, with 785 members and 400 messages a second, needs about four cores:

| Code | Cores that it got | p50, p99 | Deliveries missed | At the end |
| --- | --- | --- | --- | --- |
| 7224acf9 | 2.8 | 6.7 s, 28 s | 12,356 | Converged, all sends saved |
| With both, and unrelated changes | 3.5 | 0.6 s, 23 s | 9,551 | The same |
| A little later | 2.0 | 20 s, infinite | 129,947 | Neither |

None recovered while the load lasted, and the rows cannot be compared. In the second, the clients gave up 14 requests and hung up on no honest relay that they had reached.

Killing a relay under load [found the steward's stall](bugs/recorder-stalls-a-steward.md), which was mostly the lab's.
