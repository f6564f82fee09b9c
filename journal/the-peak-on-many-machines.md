# The peak on many machines

**The problem.** On one machine of 32 cores, Tidewater keeps 25 of them busy, mostly in pretending to be 14,000 people, who must share work to fit. That leaves two questions which only more machines can answer.

1. **Does Tidewater hold when no member shares anything, and an honest relay loses power at peak?** Every promise must hold, with a p99 of 100 ms, and of 1 s in the worst ten seconds.
   Such members [last took](real-faults-on-many-machines.md#for-a-larger-run) 130 to 154 cores and 500 GB, and only a real power cut drops what was not synced.
2. **Does `town-hall` pass, with each honest relay a cluster?** It connects all 40,000 members, over 317,000 sockets, and spikes to two million deliveries a second.

The first run left a third: **why do over 1% of deliveries wait up to 16 s after a real power cut?** A killed process resets its connections, and a machine without power does not.

Two runs of `town-hall` left a fourth: **do appends take 60 to 160 ms because relays share brokers, on a slow disk?**

Tidewater on the final code left a fifth: **did the relay or the client make it slower?**
