# Bugs found by simulation

`moot-lab simulate` ([how it works](../crates/lab/README.md#the-simulator)) first ran minutes after the client first compiled. Of 3,000
seeds, 517 failed. None broke secrecy, authority or convergence: the fold and the keys had been tested hard by themselves. The
bugs were all where the client's parts meet. Some failures were the checker's own, and are in
[checking-the-promises.md](checking-the-promises.md).

A seed replays only on its own commit. Bugs 1 to 5 were found at 6827483, 6 and 7 at 0822bed with `--insider`, 8 at da94bb1,
9 at b3d9be6, and the rest replay at 5330138.

| | Seeds | What happened | Why | Fixed |
| --- | --- | --- | --- | --- |
| 1 | 0, and one seed in seven | A removed member's fetch of history never ended | It waited for the current key until it had asked twice, and a non-member never asks | c7fa6ff |
| 2 | 126, 141, 428, 667 | **Saved messages never reached some followers**, or their history | A rotation that moved the addresses, and then lost or turned void, was current for a moment at some senders. Those for whom it never was did not listen there | 30eefcd |
| 3 | 19, 435, 814, 2501 | Messages were dated hours off, so saved and **seen by nobody**, or refused for ever | The clock was a median of the relays' and our own. After a jump, readings from before it still voted; and our wrong clock and one liar outvoted two honest relays | c7fa6ff |
| 4 | 916, 2032 | **A message left under a key that the client knew was unsendable** | In one pass the outbox sealed, then queued staff work signed a demotion, then the frames went out | 30eefcd |
| 5 | 805, 1867 | A steward skipped the 40 s batch | It took a forward jump of its clock for a sleep | 30eefcd |
| 6 | 135, 2413, 2672, 2796 | **A banned moderator could put off every lockout for ever** | Any new rotation, void or not, restarted the stewards' batch | 1e15db2 |
| 7 | 1166, 1250 | Saved messages never reached a follower who was being flooded | Such a client listens only to sitting staff, so never got the void rotation of bug 2 | 23c16bd |
| 8 | 516 | Messages sent just after a channel was followed were missed | Following began when the key arrived, and one silent relay had held that up for 6 s | 62019f7 |
| 9 | 7178 | What was sent during a sleep was never fetched | The clock was set back in the sleep, which hid its length | 23c16bd |
| 10 | 10321 | **A message was sealed under a stale key**, 13 s after the rotation was saved | After a silent partition, a probe showed a child of the rotation. The probe counted as soon as it was answered, but the gap held sends only after a second | A gap holds sends at once, unless the log was whole and fresh within the last second |
| 11 | 8581, 13912 | Messages at a new address were missed | The time from which they were owed was read from a fast clock, before it was corrected | The time is counted on the clock that never jumps |
| 12 | 11919, 12683 | A readmitted member's first messages were never shown | They overtook the admission, and what is silenced was looked at again only if the removal turned void | It is judged again when its author is readmitted |
| 13 | 13197 | A member's earlier messages were never shown | Two stewards each answered its leave and its return, which left it no member and yet with no standing removal | Then every removal is taken to stand |
| 14 | 10737 | With a quorum of three, a follower missed a message live | The far side of a partition still used an address from before the follower started | Not mended. History finds it, and the threat model says so |
| 15 | 22839, 22934, 26893, 34921, 37277, 48100, 48406, 58864, 97035, at ff9bc78 | A readmitted member never read some messages sent after its return | They were under the key that had locked it out. The rotation that follows a readmission was held up by a partition, or by its signer's crash while the member was away | Every steward now rotates for a readmission. What is sent before one can is not mended: that key also opens what was said in its absence. [The promises](../docs/security/promises.md#where-a-promise-cannot-hold) say so, and the checker excuses this case alone |
| 16 | 36787, 38969, 65836, 69575, 78555, 83058, 88288, 95529 at ff9bc78 | **A reader that restarted after a partition never got what the other side had saved** | It noted how far it had read once a quorum had answered, and five relays of eight need not include any of the three that saved a message | It notes how far six have answered, and at most an hour less than the quorum, in case the rest are gone for good |
| 17 | 13847, 20055, 28286, 69961, 73427, 88648 at ff9bc78 | A reader that had been paused hid what a member said before leaving | A live message is judged by the reader's clock, and these had waited in its buffers | For 15 s after learning of a leave, a reader believes the leaver's dates |
| 18 | 11132, 72935 at ff9bc78 | Messages at an address that came during a sleep were missed | The fix of bug 11 counted back on a clock that stops in a sleep | The start is also noted as a date, once the relays have set the clock |
| 19 | 25074, 37273, 55870, 66748, 67520 at ff9bc78 | With a quorum of three, messages were dated a day off and **seen by nobody** | The clock waited for a majority to connect or fail, while sending waited only for the quorum | It waits for the quorum |
| 20 | 21740 at ff9bc78 | **A message was sealed under a stale key**, 25 s after the rotation was saved | The rotation's parent had reached one relay before its signer died, and that relay was wiped. A new client found the gap, had its one wait and gave up, a moment before a steward filled it | Staff look whether a majority holds what they cite, and publish it again if not. The plot for it failed on 40 of 40 seeds before. Our first try skipped parents under our own key, which can come from a lost disk, and took relays out of reach for holders; seed 227 showed both |
| 21 | 91261, 95937 at ff9bc78 | A newly appointed steward skipped the 40 s batch | It read the desk's backlog, and believed a member who had been stuck a minute before | Only word from the last 5 s brings a batch forward |

## What the design learned

- **"Losing epochs stay readable" needs more than keys.** The design had thought of opening them, and not of finding them. Once
  addresses move with rotations, every rotation that anyone could have taken for current is a place to look (2, 7).
- **A date is part of delivery.** Readers ask for what is recent, so a message with a wrong date is as good as lost (3).
- **Only what counts may steer.** The fold ignored void events, but the stewards' timer did not (6).

## A seed that passes proves little

After the next round of fixes the seeds of bug 7 passed, and we reported it fixed. It was not: other changes had shifted the
timing, and the race no longer fell on a message. A plot written for it, with two dozen messages in the moment of the race,
failed on 11 of 100 seeds. That plot is now a test. The seeds of bugs 10, 11 and 12 also began to pass with no fix, while
plots written for them failed on 16, 40 and 2 of 40 seeds. A rare seed finds a bug; only a plot for it shows that it is gone.

## Runs

Plots gained crowds and the small quorum at da94bb1, so a seed before that is another run. Failures include the checker's own.

| Commit | Seeds | Failed | |
| --- | --- | --- | --- |
| 6827483 | 0..3000 | 517 | |
| 0822bed | 0..3000 | 13 | The simulator took a refused fetch for one that never ended |
| 0822bed | 0..3000, `--insider` | 32 | |
| da94bb1 | 0..1500 | 1 | |
| 3efeee9 | 0..2500 | 0 | |
| 3efeee9 | 0..2500, `--insider` | 2 | Like bug 7 |
| b3d9be6 | 2500..14500 | 12 | Bugs 9 to 14, and four false alarms |
| 6643d84 | 2500..5500, `--insider` | 0 | |
| ff9bc78 | 0..100100 | 40 | Bugs 15 onwards, and seven false alarms. Eight minutes on 88 cores |
| 1c792de | 0..100100 | 0 | |
| 051d0a8 | 0..100100 | 0 | After those fixes |

## Let back in on both sides

Seed 4253 at abf1e1b: during a partition, with a send quorum of three, a member left and was readmitted on each side. Both leaves had been
answered, but neither admission was after both, so by rule 6 every client agreed that it was out. Its own client had seen itself admitted
and asked no more. We could have had the checker excuse that, but both sides had decided to let it in, so a steward now admits it once more.
An independent tester then showed that a rogue moderator could stage that for someone kicked, and have an honest steward's admission outlast
its own demotion. So it is done only for an account that has only ever left, by a steward who admitted it before. Others must ask again.
