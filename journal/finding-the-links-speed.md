# Finding the link's speed, however it is limited

**The problem.** In Old Harbour on 25 machines, relays on lines of 100 Mbit/s held themselves to as much as 716, or to nothing. The queue was then in the network, where no priority reaches.

The relay took its link for full only if no watched write in 100 ms was acknowledged in time. That suits one long queue, which was all that we had tested. And after a finding, any burst raised the rate by a quarter.

**How we measured.** Three network namespaces: the relay, a router with HTB at 50 Mbit/s and a queue of bytes, and the clients. 150 addresses download without end, and 60 time a small request.
"Near" clients do the same past the shaper, as would one on the relay's own network. Each row is one run of 24 to 36 s, timed after the first 8, on a busy machine. The kernel had BBR, and neither `netem` nor any fair queue.

| The queue | Before: the rate found, packets dropped, p99 in ms | After |
| --- | --- | --- |
| 2 s | 46, none, 115 | 47, none, 54 |
| 2 s, with 30 near clients | **None**, none, 315 | 45, none, 122. The median went from 306 to 4 |
| 40 ms, with 30 near clients | **None**, 27%, 296 | 45, 2%, 71 |
| 5 ms | **None**, 26%, 223 | 45, 6%, 22 |
| 12 ms, on the relay's own machine | **None**, 10%, 232 | 45, 3%, 71 |

A rate of 47.5 fills the line, since it counts no headers. After strain, 45.1 to 45.7 were received, so pacing costs 4 to 5% of the line. The drops that remain come from trying a higher rate every 10 s.

## The design

- The old rule stays, since it acts within 200 ms and one honest reader can veto it.
- **Strain** (`relay/line/strain.rs`) is half of the writes 50 ms late, or 4% of their packets lost, at eight addresses or more. Phones can show that too, so two seconds of it only start a trial at 95% of what was delivered.
- If the strain outlasts the trial by three seconds while all that is written gets through, pacing ends, and that much strain counts as usual for ten minutes.
- If it comes back when the rate rises, the rate stays under the best for 10 s. If it does not come back, pacing ends after 7 s.
- The rate stays within 15% of the best until more than that has really been delivered.

## What failed

| Tried | What happened |
| --- | --- |
| Count a loss only for a late write | On a short round trip TCP repairs most losses before the write is late |
| Count only repeated packets | A queue on the relay's own machine drops without a repeat. TCP's state shows it, as it does for ECN |
| Fail the trial after a fixed time | The sockets still held 5 MB, so the losses went on at a rate that was right. A backlog now cuts the rate further, and does not count |
| Count every repeated packet, and keep a trial's rate | While 600 members connected on loopback, TCP's probes for delayed acknowledgements passed for losses. Four relays held themselves to 32 to 54 Mbit/s for the whole run |
| Hold the rate for 10 s after the first strain | Strain that came and went pinned one relay at 15 Mbit/s |

"Full when most writes are late" was not built: a phone's acknowledgements are often 15 ms late.

## What remains

- Eight addresses that feign losses can hold a relay near its present rate, which slows its bursts. They need 4% of its packets. We did not play that.
- Under 4% of loss, or a fair queue that serves light readers promptly, is not noticed. Neither starves a small message for long, by reasoning and not by test.
- Old Harbour was not played again on many machines.

`crates/relay/src/line/speed/tests.rs` has a model of each kind of link.
