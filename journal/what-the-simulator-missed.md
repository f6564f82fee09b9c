# What the simulator missed

## The problem

At 7190d7f, 100,100 seeds of the simulator and 46 fault scenarios kept every promise. An independent review then broke the
client in four ways with a few lines of script each:

- **Stale on start.** A client that had just started believed the first five answers, and sealed under a key that a banned account held.
- **Only liars saved it.** A message that three lying relays acknowledged was let go, and lost while its sender kept running.
- **Many rotations.** After nine quick rotations a reader forgot an old address, and never got what was sent there.
- **Losing epoch.** A reader tried the keys of a losing rotation once, and never found that epoch's messages.

More seeds would not have helped. For each fault, either the plots could not produce it, or the checker excused it, or both.

| Fault | What it takes | Why the simulator missed it | Why the scenarios did |
| --- | --- | --- | --- |
| Stale on start | The relays with the rotation are the slowest, and nobody has repaired the others | All links drew their delays from one range, so no relay was steadily slower. Staff went offline only one by one, so a steward was nearly always there to repair. The checker excused every sender for 10 s after a heal | All 46 begin with seven or more staff online, and one gives the relays different distances |
| Only liars saved it | The sender reaches exactly the liars, and frames to the others are lost | **The checker could not report it**: a message was owed to readers only once a reliable relay had acknowledged it. Each lie was also drawn for one relay, and partitions took no account of who lied | The same checker. No partition leaves a side with only relays that discard |
| Many rotations | Nine moves of the address in 30 s, during a partition | A plot had at most 12 staff actions, each a rotation with a chance of 1 in 12, and two races. Each fell at its own moment in 30 to 100 s | None has a step that rotates by hand |
| Losing epoch | Both sides of a partition rotate, and a liar passes on a rotation without its keys | It needs liars in reach of both sides, two rotations and a message, all within one partition. Each was drawn independently | The one scenario in which both sides can rotate has no liars |

The common cause is independence. The simulator drew each trouble's time, relay and account by itself, so the chance of a
fault that needs four things at once was the product of four small numbers. An attacker, or a night with nobody online, makes
them coincide. The second cause is that the checker's excuses were written from the client's admitted limits, and were wider than those limits.

## What we changed

We could have copied the four scripts into the simulator, but they would find those four faults and nothing else. They are
regression tests instead. We could have changed the existing plots, but then every old seed would play something else. So there is a second
kind of plot, `moot-lab simulate --compound`, which knows nothing of the four:

- The liars are usually as many as the promises allow, tell the same lie, and stay in reach of both sides of a partition.
- Each relay has a distance of 0 to 150 ms, and the liars may be the nearest.
- A run has one or two faults of the network. Staff work, races, restarts and talk are drawn inside them.
- A connection may hang and then break, which loses the frames in it.
- A member of staff may repeat a command up to 19 times in a row.
- Everyone may be offline, apart from visits of a few seconds.

The checker now owes readers a message that only liars acknowledged if its sender is still there at the end, and does not excuse
a sender that started after the heal. `crates/lab/tests/excuses.rs` tests both edges.

## How many seeds each takes

We put a trial fix for each fault behind a switch in the old client, and played with one fault left in at a time. A seed
counts if it fails that way, passes with all four fixed, and shows the fault's own symptom.

| Fault | Seeds played | Seeds that show it | First | About one in |
| --- | --- | --- | --- | --- |
| Stale on start | 0..1000 | 4 | 82 | 250 |
| Only liars saved it | 0..1000 | 8 | 146 | 125 |
| Many rotations | 0..1000 | 9 | 46 | 110 |
| Losing epoch | 0..4000 | 4 | 1391 | 1,000 |

With no fix at all, 42 of the first 1,000 seeds failed. That takes under five minutes of one core. The 300 seeds in `make test` would
probably not catch the last fault again, so its own test must.

We had expected the switch alone to say which fault a seed showed. It does not quite: a fix shifts the timing of everything after
it, so two more seeds changed their verdict with a switch and showed another fault's symptom.

## What else it found

With all four mended in earnest, 63 of 3,500 compound seeds still failed.

| Seeds | What happened | |
| --- | --- | --- |
| 59 | With a send quorum of three and only the three liars in reach, the message was still let go. The first fix had allowed that on purpose, so as not to send it again and again during a partition | Fixed. It stays on the disk, is not sent to those three again, and goes out once a fourth relay answers |
| 649, 2742, 3484 | A reader restarted while cut off from the one honest relay that had a message. It noted how far enough relays had answered, but liars were among those. The message is only in history | Fixed later, with a stored position for each relay that lags. `hostile::restarts::a_restart_does_not_forget_a_relay` is this situation |
| 2441 | After nine quick rotations, a sender on the far side of a partition still used the first address. Connected readers showed its message 26 s late, when they searched that address | Fixed later: a reader listens at every former address until each relay has been read there. `hostile::moved_addresses::a_message_from_a_sender_who_is_nine_rotations_behind` is this situation |

After the first of those fixes, 3,496 of the same 3,500 seeds passed. The checker excuses neither of the last two faults.

## One that the old plots did find

Seed 9331957, one of 14,000 new seeds at 7190d7f, lost one message for one follower. That reader had a single relay in reach,
which lied. It received chat, but could not complete the log. It got a message from an account that it knew as banned, and the grant
that had readmitted the account 27 s later. A silenced message was judged again only if the readmission followed within 10 s.

That was the fix of [bug 12](bugs-found-by-simulation.md), and it had measured the wrong thing. What matters is whether the message
arrived after the admission was signed, not how soon the admission reached this reader. Comparing those two times needs no
timer. The test for it also showed that the old rule let a banned account postdate a message and have it shown at its readmission.
A newcomer's messages had a similar limit of two minutes, which is gone too: that queue is bounded by its size.

## A pinned seed guards nothing

One test played seed 646, which had once shown a steward skipping a batch. It passed with that fix removed, because later changes had
moved the timing. It is now a test of the situation in `tests/hostile/batches.rs`, which fails without the fix. No other test pins a seed.
