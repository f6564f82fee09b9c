# Carrying Tidewater

**The problem.** At 49a99c5 one 32-core machine kept up with the whole of Tidewater for about 200 s, and then fell behind for good.
With a quarter of the audience there was a stall of a minute that nobody could explain. We had only totals for each kind of
process, and had guessed that simulated members simply cost too much.

**How we looked.** CPU and time spent waiting for a core, by thread and every 5 s, beside the relays' metrics and the disk's. Then a
throwaway build that put each delivery over 200 ms down to a cause: the sender, a missing key, a fetch, or a relay or reader
whose turn had run long. Most trials used a 65-s cut of the worst part: 13,000 connected, with the raid, the bans and all 200
returners at once. The machine was a 32-core Xeon, and other work took a few idle cores.

The profile was flat, with nothing but signatures and the kernel above 2%. What was wrong was mostly **waiting**, which a profile
does not show.

| Step, in order | Run | p99 | Promises |
| --- | --- | --- | --- |
| As it was | Whole | none | Saturated from 83 s, and stopped by hand at 280 s |
| Readers in a worker of their own; passive members on idle priority; relays and liars let work gather | Cut | none | Five broken. Other work was taking six cores |
| Nobody waits for a shared result; that other work put behind | Cut | 655 ms | Held |
| Control events always linger | Cut | 778 ms | Held |
| Ids go with other writes; passive members on a quarter of the cores, still on idle priority | Cut | 225 ms among readers | **Adoption broken**: the passive starved |
| … on normal priority; one miss forgiven; shards kept off the store | Cut | 97 ms, and 130 ms again | Held. A third run broke four when the disk stalled for 3 s a commit |
| The same | Whole | none | The disk stalled from 80 s, and we stopped it |
| Smaller database pages (c931435) | Whole | 39 s | Held |
| Ids that end in their time (c2ef717) | **Whole** | **98 ms** | Held, and every limit met |

Several rows change more than one thing, so the gains are not known singly.

## What it was

- **A convoy in the lab's sharing.** Members of one process check a signature once between them, and the others waited for whoever
  had begun. All readers want the same message at the same moment, so one thread that lost its core stopped every reader.
  They now do the work again rather than wait, which costs about half a core.
- **A lock in the relay's store.** Every event made the shard ask the storage engine whether it was a duplicate, and the engine holds
  that lock while it syncs a new file. Eight relays with the same events flush in the same second, so all delivery stopped for
  300 ms at a time. [The review](hostile-review-of-the-relay-and-runtime.md) found it by reading, and the trace agreed.
- **The readers' own databases**, which is the likeliest cause of the unexplained stall: it came back at the same point of the run,
  among just those members. [Storing messages](storing-messages.md#ids-that-end-in-their-time) has it.
- **A miss made a member four times as dear**, by sending it back to prompt announcements. A relay's hiccup did that to all its members
  at once ([how readers listen](how-readers-listen.md#the-writes-not-the-bytes)).
- **Ten thousand members opening a new key on the readers' cores.** That is the lab's doing and not the product's, so they now have cores
  of their own, as they would have machines of their own.

None of this made it recover once it *was* overloaded. That is [another entry](recovering-from-overload.md).

## From 99 ms toward 50

Most seconds already had a p99 near 30 ms, so we looked at the others: the same throwaway build with its threshold at 50 ms, and a profile cut into
slices of 200 ms. Each figure is one run of the 65-s cut unless it says otherwise, and the same build varies by a third from run to run.

| Step | p99 | What it showed |
| --- | --- | --- |
| Huge pages for the lab and the relay | 80, 117 ms | About 6% less CPU. `moot` had turned them off, and Cargo had carried that over to the lab |
| Each long wait on a beat of its own; a surge ends the calm pace early | 80, 83 ms | The relays' turns that ran over 25 ms fell from 30 s in all to 5 |
| The lab keeps freed memory for 30 s and not one | 69 ms | |
| Large events written from where they lie | 54 ms, the whole scenario | |
| A quiet audience roused in turns, and the mends for overload | **47 ms**, the whole scenario | One run. The build before had 93 ms, [for a reason](recovering-from-overload.md#asking-for-less) |

- **Timers that began together stayed together.** One ban started the 3-s wait of 6,000 subscriptions on a shard, which then all ended in one turn, every 3 s, with chat
  waiting behind them. Each now has a random phase. An event that ends a quiet spell reaches a large audience 64 connections at a time.
- **A rotation made the relays find half a gigabyte.** They copied its pieces into each member's buffer, and spent 0.6 CPU-seconds clearing fresh pages while nothing
  was delivered. A whole-run profile had that as 0.3 of 25 cores.

What is left above 50 ms is mostly the second of each rotation, the returners checking the log's signatures, and the first second, in which three readers in eight
find out that their primary lies.

## Where the machine goes now

In the wave, in cores: sharing readers 6.4, sharing passive members and arrivals 4.7, stewards and active newcomers 2.0, members who
share nothing 3.3 and their databases 1.0, relays 7.3, liars 1.2. The kernel is about 6 of those 26, and signatures 4.6.

## Wrong guesses

- **That one machine's pass was every machine's.** On 32 EPYC cores the same scenario takes four cores more, and failed three times of three
  ([performance](runs/speed.md#every-whole-run)). Much of that was its host: the same commit has since had a p99 of 0.18 s and of 16 s there within minutes,
  as the host withheld 8 and 164 CPU-seconds.
- **That it was CPU.** The members use 18% less than when the run failed, and the relays 23%, some of which was the cost of failing.
- **That idle priority is free.** Linux moves a waiting thread to an idle core at once, but not to one that runs idle-priority work, so
  readers queued behind each other beside cores that they could have had. Pinned as well, the passive members got too little time.
- **That the passive members' quarter of the cores was what broke adoption on the EPYC**, since a tenth of that machine was idle meanwhile. We let a thread that fell
  behind use any core (1b9f33b). Of two runs one kept every promise, and the other filled all 32 cores and never recovered, so it was taken back. Members
  [cost more once they are behind](room-to-spare.md#what-is-left-when-the-cores-run-out).
- **That smaller pages were the cure** for the databases. They halved the bytes, and doubled the CPU.
- **That a short run predicts a long one.** The cut passed while the whole still failed twice, both times on the disk.

[The next round](room-to-spare.md) took another tenth off the work. The p50 is mostly the 20 ms that busy chat lingers.
