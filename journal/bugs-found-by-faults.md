# Bugs found by the fault scenarios

`make faults` plays `scenarios/faults/` with real relay processes, lying fronts and altered clients, each at 200 messages
a second, and checks [every promise](../docs/security/promises.md). The first round, on 3723e2d, passed 10 of 37. The machine was
shared and its load average was 250 to 470 on 32 cores, which explains many missed limits on latency. It also widened
every race, and so found bug 3 in 15 of those runs.

Seven scenarios were added on the way. On bd785e2 all 44 passed, at load averages of 64 to 234; on 755b1f3 the 16 that
were played again did too. No limit, rate, time or seed of a scenario was changed to make it pass.

## In the product

### 1. The banned could hide their ban, and be sent messages under their old key

**Found** by accident. In `removed-rejoin`, one member of 200 sealed under an epoch that had been replaced 15 s before.
The insiders there replay their admissions, to get back in. That failed, but the replays were now the newest events on
every relay. A client that reconnects asks for the newest 32 and follows their parents; it held all 32 already, saw no
gap, and sent. `removed-bury-the-log` then did it on purpose: 20 violations of `no_stale_key`, the stale key still in use
41 s after the rotation, and ten members who never learned of a ban. All eight relays were honest.

**Fixed** in ca0a525. Counting replays as junk is not enough, since a banned moderator is still staff to someone who was
away. A client now also asks each rank of staff for its newest events by author, once a connection, and again if that
shows the staff to have changed (`net/probe.rs`). The first version left the lowest rank out to save its long list of
authors; [the hostile review](hostile-review-of-the-protocol.md), which met the same hole, showed that to be unsafe.

**Learned.** "The newest N" is a question that the attacker answers. The design had said "by sitting staff as authors,
seniors first", and the client had kept that for after a flood was noticed.

### 2. Blaming the primary relay gave the next liar four seconds

**Found** in the latency series of runs that passed. After a heal or a refill, p99 sat at exactly 4 s for five or more
seconds. A reader replaces its primary when other relays announce what it did not send, and takes many replacements for
overload, so it doubles the primary's grace, up to 4 s. But copies on their way to one relay, and messages that around
a partition reach only some, make every relay look guilty in turn.

| Whole-run p99, ms (one run each, on a shared machine) | Before | Blame only for events under a few seconds old | And count only a primary that proves late |
| --- | --- | --- | --- |
| `history-across-epochs` | 1,638 | 139 | 91 |
| `partition-with-liars` | 4,063 | 4,096 | 99 |
| `relays-eclipse` | 4,096 | not run | 135 |

The first guess was a round-trip estimate inflated by the partition, which happens to add up to 4.1 s as well. **Fixed**
in bd785e2, with both rules. **Learned:** lateness is evidence of overload, and absence is not.

### 3. A post was shown after its author's ban

**Found** by `silence`, a few hundredths of a second after each ban. The client had rightly accepted the post, but the
store announces from its own thread once it has written, and the ban overtook it. **Fixed** in ca0a525: the store is
given each new fold before anyone hears of it, and keeps such posts back in case the ban proves void.

### 4. A relay died of a full disk, by way of its log

**Found** by `relays-disk-full`: all six relays exited with status 101. The relay handled the failed write and logged it,
the log was on the same disk, and the logging library's report of *that* failure panics. **Fixed** in 9fed31b.

### 5. A restart could skip messages

**Found** in `no-staff-online` and `clients-restored`, where messages in flight at a stop were never shown. The allowance
for those lived in one driver, and the lab's lacked it. Moving it into the client showed two faults in the real one. It
noted "followed until now" by the uncorrected clock, so a clock an hour fast would lose up to an hour; and it did so while
a dead connection was still unnoticed, which can take longer than the allowance. **Fixed** in ca0a525: the client says up
to when a quorum has really answered, by the corrected clock.

### 6. Junk looked like progress

**Found** in `staff-void-flood`, where some members could not send for 20 s, until the flood stopped. A search of a gap
goes on while it finds things, and any void or parentless event was a find. **Fixed** in 1b3d794: only an authorised event
or a missing one is. Whole-run p99 was 8,782 and 1,622 ms before and 98 ms after, but the machine's load fell too (279, 95
and 85), so only the last two compare.

### 7. With every relay discredited, messages were lost

**Found** in `pairs_infinite` of `eight-liars`, which passed: with no reliable relay, `delivery` promises nothing. But those
relays drop nothing, and four runs lost 12, 10, 7 and 5 deliveries. Replays had used up every relay's credit, and a client
ignored what a relay in debt announced. An independent review **fixed** that in 48a75f4, and three runs since lost none.
**Learned:** read the figures of a run that passes.

## In the tests

Each correction was checked by the author of the checker, who did not make it.

| Wrongly reported | Because |
| --- | --- |
| Messages shown twice after `old-disk` | The recorder was not told that the disk had lost something |
| No convergence with seven relays destroyed; no adoption behind five black holes | Members without a quorum in reach were counted as connected |
| A channel's messages never shown | It had been unfollowed while the member was offline, unknown to the recorder |
| Messages never sent | Insiders' own were timed outside their attack, and the checker ignores insiders |
| No isolated ban to measure | An insider's void bans counted as neighbours |

## Still open

This is how things stood then. The [known issues](../README.md#known-issues) are the bugs that are open now, and the [threat model](../docs/security/threat-model.md) has the limits that remain.

- **A liar can frame honest primaries**, by announcing envelopes that it minted itself and gave the others late or never.
  That costs latency, at most the grace (4 s then, 1 s now), and no message. This is reasoned: no scenario does it.
- **A flood by sitting staff is paid for in full** until they are demoted: 114 to 181 KB/s for an idle member at 100 junk
  events a second, and catch-ups of 3.6 MB.
- **With exactly a quorum in reach and one liar among them**, a few messages took 5 to 13 s in `partition-with-liars`. The
  likely cause is a sender rightly waiting for the liar to show the rotation; that was not confirmed.
- **`relays-lose-power` had 12 infinite pairs in every run**, with no promise broken. They were saved after those readers had
  moved on, and [the checker was wrong](hostile-review-of-the-relay-and-runtime.md#the-checker) to count them.
- **`tidewater-relay-killed.toml` is not among these results.** It needs a whole machine.

## How the faults are made

A liar is a proxy before an unmodified relay, so the product has no hostile flag. It splits frames by their headers and
copies what no lie concerns. Every choice is a hash of the event's id, so its processes need no common state, colluding
relays agree, and asking twice does not help. Hiding new events from a query is left to the real relay, by adding `until`.
The network is imposed at the member's end, where one line's bandwidth can be shared by eight connections. No rival to
either design was built.

The attacks that the design had thought about (backdating, rival and crooked rotations, the removed maker, false
summaries, partitions) broke no promise of their own in any run. What broke was at the seams: reconnecting, restarting,
a thread, a log file.
