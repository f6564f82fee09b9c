# The outside check of checkpoints, shared sockets and the saved fold

A model that wrote none of the product listed [the promises](../../blackbox/PROMISES.md) afresh, extended the check under load, and played it and the earlier stories on real processes.
Unless another is named, the build is a release build of 8d443864 without LTO. It had about five cores of a machine whose load average was between 60 and 220, so **most seeds had stretches in which no deadline was judged.**

## What it found

| | Fault | Seeds | Cause |
| --- | --- | --- | --- |
| Loss | Reports and appeals that were saved during a theft could never be read by the restored staff, and their queue stayed incomplete | 16000, 16010, 16015 | They are sealed to the thief's request key. Its renewal turns void, so nobody opened it |
| Loss | After a theft was undone, sleeping devices got no notification | 15010, 16010, 16015 | The relays had handed the herald to that same key, and no honest gate proved it. The project's test had its thief ban no staff, so he renewed nothing |
| Wrong answer | The app pushed a new community's `layout`, and then refused to `follow` its channel | Over a third of all runs | It listed the community after its first push. The black box had ignored the error, and so judged nothing of the owner's #general in those runs |
| Wrong answer | `send --json` printed no single value when the home's owner was killed | 16014 | By reading: it prints its result before that is settled, and the guest then prints "queued" too |
| Alarm | Reads said that posts may be lost, after seven relays were wiped and the eighth kept its disk | 16018 | A majority is on later stores, and the time was not yet tallied. That is as documented, and the check does not excuse it |
| Late | A wiped relay got its oldest posts back only after 173 s | 16004 | Not traced. The community was aged, three relays were stock, and a stranger had replayed the old log to that relay |
| Late | `reports` took 20.2 s with five relays cut off | 16007 | It waits again whenever more has come, with no total |

## The earlier stories

| What | 8d443864 | With 1b667d39, in a development build |
| --- | --- | --- |
| 143 stories of commands and relays | 139 held. Four need a build of 0cd9c06, and were not played | The same |
| 18 in a browser | All held | All held |
| 12 of a cluster, in a development build | All held | Not played |
| 12 of the faults found in a0c9632e, and 14 of everyday use | All held | All held |
| The outside checker's load | Seeds 9400 to 9419 all held | 9423 to 9426, with wipes, all held |
| The same, with any number of relays wiped | 9421 held | 9420 held. **9421 could not be played:** it ended with the owner [being asked](../the-owner-is-asked.md), which that script never answers |

Three stories needed an upgrade step, [as before](after-the-second-fixes.md#the-earlier-stories): two `MOOT_RELAY_OPEN`, and one `--restore-posts`. No controls were played.

## The check under load

| Seeds | Result |
| --- | --- |
| 16001, 16008 | Held |
| 16003, 16005, 16013, 16022, 16023, and second runs of 16006 and 15013 | Broke only `layout_can_be_followed`. 16003 had twice failed to begin for the same fault |
| 15010, 16000, 16004, 16007, 16010, 16014, 16015, 16018 | Broke what the first table says |
| 15013 twice at `--rate 3`, 16002, 16006, 16012 | Broke only by the check's own faults, below |
| 16009, 16017, 16019, 16024 | Starved, and ran out of time. Three of them have a long log, so only 16002, 16007, 16012 and 16022 judged one under faults |
| Five calm runs, for the self-test | The first two showed faults of the new extras, and the next three held |

Of the new checks, those of checkpoints, the saved fold, shared sockets, newcomers and the order of reports found nothing in the product.

### The check's own faults

| Seeds | Broke | Why, and what it asks now |
| --- | --- | --- |
| 15013 | `prompt_read`, `recovery` | All relays were wiped. Posts that were written before that and sent afterwards may have lost an edit, so their later pages are partial and list no gap. The check took that for a second reason. It now excuses such a page only if each unchecked post was written before the wipe ended |
| 15010, 16000 | `report_is_private`, `decision_kept`, `report_in_queue`, `silence` | The checks took what a thief and his appointee had signed for void before the reader could know. They now excuse that until the reader has listed the succession |
| 16006 | `whole_read` | Three series of pages overlapped on one connection, and one lacked a post that moved meanwhile. The API asks for a `pager` in that case, and the check gave none. It does now. A second run held, which does not prove that cause |
| 16012, 16018, 16022 | `reports_cost_others_nothing` | A new check. A steward who compares a stock relay with the others is sent its reports whole, so it now judges only seeds without one |
| 16002, 16012 | `unverified_says_so` | A new check. The event which says that a device has verified came 2.3 s after its first whole answer. It now allows 5 s |

## After the first fixes

2f27535a takes notifications back from a thief, and afc5e45b lists a community first. These ran on a development build of about 8e58f6e1, at a load average of over 300. The fix for reports came later, and was not played here.

| Seeds | Result |
| --- | --- |
| 15010 at `--rate 3` | Held, with six pushes judged, and pushes after the succession. Its queue of reports had no case |
| 16033 | `layout_can_be_followed` held, with four creations. **Broke** `reports_cost_others_nothing`: 5 s after her last call, the admin was sent five old entries, once each. Two relays had just come back, so it may be her comparison of them. Not traced |
| 16032 | Starved, and was not set up in time |
| The outside checker's 9430 and 9431 | Both held |

## On the final code

A release build of b6c2b1b3 without LTO played ten new seeds of each kind, all at once and beside other tests, at a load average of up to 130. Each was played once.
A second model that wrote none of the product traced the failures from the records and the code. It replayed nothing, and changed no check.

**16 of the 20 held. No failure is a leak or a loss, and no read lacked a message that it should have shown.** One is a small wrong answer: a mention that was announced twice.

| Check under load | Seconds in which no deadline was judged | Result | The outside checker's load | Result |
| --- | --- | --- | --- | --- |
| 17000 | 30 | **Broke** `reports_cost_others_nothing` | 9500 | Held |
| 17001 | 13 | Held | 9501 | Held |
| 17002 | 49 | **Broke** `prompt_read`, `direct_whole_read` | 9502 | **Broke** `M2 L9 once mention` |
| 17003 | 10 | Held | 9503 | Held |
| 17004 | 30 | Held | 9504 | Held |
| 17005 | 20 | **Broke** `sends_complete` | 9505 | Held |
| 17006 | 13 | Held | 9506 | Held |
| 17007 | 38 | Held | 9507 | Held |
| 17008 | 40 | Held | 9508 | Held |
| 17009 | 27 | Held | 9509 | Held |

Of the checks under load, 13 had no case, among them `loss_is_told`, `hostile_staff_ousted`, `former_staff_powerless` and the four of a cluster.

### A mention is announced again after a restart

**The product's fault, in 1 of 60 mentions of 9502.** A post named fay, and so did its two edits. Her app fetched it after the first edit, and pushed `mention` at 0 s. It was stopped at 43 s, and pushed the same post again as it started at 48.5 s.

The likely cause is from reading alone. If the edit is stored before its post, it counts as one that adds a mention. `news` in `store/message_writer.rs` sets `adds_mention` only on new posts that are not live, so the push need not advance `NotifiedOfEdits`. At the next start, `owe_notices` takes the edit for untold. The record does not show which was stored first.

### Two relays down after a wipe

**A false alarm of the product's, in 17002.** Relay 1 was wiped at 52 s, and relays 3 and 5 were down from 118 to 135 s. Reads in that time exited with 4, and said that two relays had not answered. Several members saw it, and the check judged one of them.

The apps' pages give firm `unread` gaps that end at 55 s, just after the wipe. So the wiped relay still did not count for earlier dates, and with the two it made three that could have saved a message. That errs on the safe side, but it was over a minute after the wipe, and the warning does not name it. Why no refill or tally had settled those dates is not traced. Three relays lied until 104 s. A read at 136 s was whole.

### A refill fetches a new report

**A wasted download, in 17000.** Relays 6 and 5 were wiped at 34 and 37 s, and late1, an ordinary member, was refilling relay 5: it acknowledged over 300 of other people's envelopes to her. In those seconds she was sent ten other entries of reports, which the check excuses, and at 50.4 s one that was a second old, three times. All eight relays had stored it 0.9 s before.

Most likely she compared listings from either side of its arrival. It is sealed to the staff, and `report_is_private` held.

### Two faults of the check

| Seed | Broke | What happened |
| --- | --- | --- |
| 17002 | `direct_whole_read` | The message that the read lacked had been deleted by its author, and both members' stores show it as deleted. The author's `delete` call began at 60.9 s, and the app was stopped at 63.7 s before the call gave a result. The check notes a deletion only from a result. The 11 messages "under keys that you were not given" are probably the stranger's junk: the read has all 18 others |
| 17005 | `sends_complete` | A moderator queued 13 messages and two bans while she was cut off or catching up, and a thief with the owner's key banned her meanwhile. When she was back, all 13 were reported as "held until you resume or cancel it", and her commands warned of them. That fits `hold_behind`, which keeps words from someone whose removal has failed, though the record lacks the outbox's reason. The check knows no held state, and never resumes |

## Noticed, and no broken promise

- On a new device that began from a checkpoint, `moot read` exits with 4 until its member runs `moot verify`. It could verify by itself, as `moot log` does.
- A page that is partial only for unchecked posts names no cause.
- Once, during twelve quick rotations, `moot read` gave up after 2.3 s and said that all eight relays had not answered, though all were well.

## What the record still does not judge

It judges nothing of 76 promises. The most important are hostile vouchers (K5, K6), held work (115 to 117), that the banned ring nobody (N4), the limits of invites (40), and anything in a browser (106).
It has about twenty clients on one machine, and kills processes without cutting their power.
