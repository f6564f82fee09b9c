# The peak, with members who run the app

**The question for a machine of 32 idle cores.** Does the whole of Tidewater keep its promises now that the lab's members watch for unread posts and keep their fold in pages,
and where do its cores and its slowest 1% go?

The machines that we were lent had three generations of AMD EPYC, called Zen 3, 4 and 5 here. Zen 3 lacks the instructions that [the comb](signature-cost.md#known-signers) needs. Compare runs only within one kind.

## It could not be played at all

| Build | Load | Machine | Outcome |
| --- | --- | --- | --- |
| 8796cc6a, without link-time optimisation | Tidewater | Zen 4 | Every core busy from the first second. Stopped after 55 s, with 61 of 64 GB used |
| The same | 3,000 connected | Zen 4 | 55 GB. Judging the run had not ended after two minutes |
| With the first and third changes below | `audience-10000` | Zen 5 | Out of memory after 23 s |
| The same | `audience-5000` | Zen 5 | No recovery in 100 s. It broke `adoption` 12,511 times, `convergence`, `sends_complete` and `delivery`. Nothing wrong was shown |
| With the first five | Tidewater | Zen 3 | Every core busy. Stopped after 75 s |
| The same | `audience-5000` | Zen 3 | 27 cores, and 31 once the wave began. The lab then hung |
| a0c9632e | `audience-5000` | The same Zen 3 | 20.5 cores, p99 258 ms, every promise kept |
| dfc09089, with all the changes | Tidewater, without huge pages | Zen 4 | 23 to 26 cores, and 29 to 30 in the raid. We stopped it after 57 s, to give the machine back |
| The same | `audience-10000` | The same Zen 4 | 29 to 31 cores. **Out of memory after 70 s** |
| a0c9632e | `audience-10000` | The same Zen 4 | 22.8 cores, 39 GB, p99 426 ms, every promise kept |

The lab does not recover from a long burst, for [a known reason](room-to-spare.md#what-is-left-when-the-cores-run-out): members who fall behind stop sharing work.

## The last runs

**The changes below were not enough.** The whole of Tidewater on afcb34e7, without huge pages, on Zen 4 and seed 7002, kept 31 cores busy and ran out of 64 GB after about 150 s of its 400. So it has no verdict, and the 7 deliveries that d9523c8c missed are not traced.

These runs of `audience-5000` took turns on one benchmark machine of 32 EPYC cores, whose generation we did not record. A run is spoiled if the cores waited over 100 s for the host.

| Build | Waited | p50, ms | p99, ms | Cores: members, relays, fronts | Broken |
| --- | --- | --- | --- | --- | --- |
| a0c9632e | 2 s | 16 | 74 | 11.0, 4.8, 0.8 | |
| 9773aafe | 29 s | 909 | **10,617** | 20.8, 5.7, 1.2 | `delivery` 2,024, `adoption` 2,666 |
| a0c9632e | 404 s, spoiled | 38 | 1,556 | 13.8, 5.6, 1.2 | |
| 9773aafe | 249 s, spoiled | 1,475 | 12,714 | 20.4, 5.6, 1.2 | `delivery` 13,532, `adoption` 2,874 |
| a0c9632e | 375 s, spoiled | 26 | 1,130 | 13.8, 5.7, 1.1 | |
| 9773aafe | 12 s | 360 | **3,539** | 20.1, 5.4, 1.2 | `delivery` 18 |

The broken promises are not traced. The members use nearly twice the processor, and a0c9632e's ran no app. We did not play 9773aafe without the app, which would tell the lab's share from the product's.

### Where the time went

This is the largest load that ends, and not the full size: `audience-5000` on afcb34e7, on Zen 4 without huge pages, seed 7003, in 44 GB. **The host withheld 4.8 cores, and it is the worst run that ended.**
It broke `adoption` 8,560 times, `convergence` 6,485 and `delivery` 13,256, all by lateness in the cases printed. [The limit](where-the-time-goes.md#how-long-it-took-beside-the-limit) for twice as many members is a p99 of 23 ms on 5.9 cores. This took 37 s on 26.8.

| Wait, in ms | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Send to read | 1,180 | 3,539 | 37,224 | Never |
| A ban, until its target is silent | 410 | 12,583 | 23,069 | 31,457 |
| A saved rotation, until it is adopted | 0 | 2,777 | 14,910 | 22,132 |
| A return | 44,730 | 48,135 | 49,355 | 49,355 |
| A first join | 49,749 | 72,158 | 81,561 | 81,561 |

| Threads, in cores | How many | Computing | In the kernel | Waiting for a core | Waiting for the disk |
| --- | --- | --- | --- | --- | --- |
| Members who share nothing | 217 | 4.41 | 0.59 | 61.3 | 0.3 |
| Their stores | 1,323 | 2.16 | 1.24 | 35.4 | 22.8 |
| Readers who share work | 25 | 5.01 | 0.69 | 17.2 | 0.3 |
| Idle members | 27 | 2.84 | 0.50 | 21.0 | 0 |
| Joiners and returners | 52 | 1.35 | 0.22 | 20.1 | 0.2 |
| Stewards, and readers who must catch up | 61 | 1.13 | 0.17 | 26.6 | 0 |
| Relays | 56 | 3.44 | 1.52 | 25.4 | 2.6 |
| The liars' fronts | 14 | 0.44 | 0.73 | 3.1 | 0.1 |

0.8 cores were idle, and about 210 threads were waiting for one. That is the likeliest reason why the last were last. The members who share nothing take 8.4 cores with their stores, no fewer than with 10,000 connected, so a smaller audience does not make room.
What stands in the way is their cost: signatures, the app's state, and reading 1,200 marks. Next is to play this build without the app, and then on many machines.

## What the profiles showed

Each gain is the code's share of a profile of the whole machine before the change. Those machines were full, which makes everything dearer. The changes were not timed one by one.

| Cause | Its cost | Change |
| --- | --- | --- |
| **Marking 1,200 channels took dozens of lists.** A list gives the newest 32 envelopes of 512 addresses, and those come from the few busiest. Each uploads 8 KB and walks the relay's disk | Up to 4.5 cores in the relays' readers, and then 0.6 | [A list of the latest](../docs/reference/feeds.md#alerts) at each address, answered from memory |
| **Every app saved its fold every few seconds of a wave.** It waited for fewer than 32 events in 3 s, and Tidewater has about 13 a second. A save folds the events again and rewrites most indexes, and all members did so together | 2.7 of the 30 cores | Every ten minutes or 2,000 events, each spread at random |
| The app built its layout and read all 1,200 marks after every control event and post | A fifth of what those who share nothing used | Only when they may have changed, or once a second |
| The lab's members did not share the opening of a post for a mark | A signature check for each mark | They do now. This gain is the lab's alone |
| **All 10,000 had read all 1,200 channels at the instant when the peak began** | 12 million marks, which filled the machine for over 20 s | `start_unread`, below |
| Each fold parsed the owner's list of relays ten times, for direct messages | 0.45 of the idle members' 3.9 cores, and 0.16 of the readers' | Twice, and not for a ban or a leave |
| The app counted up to 100 unread posts in each stored channel, to learn whether there was one | 0.4 to 0.6 cores | It counts to one |

The parsing is the one cost that we found of those which [the redesigns added](what-the-redesigns-cost.md#at-the-peak). It is about 3% of the members' time, of the 7 to 10% that they gained.

Two faults were the lab's own. A member's store and its recorder took two locks in opposite orders, and the checker went through all accounts for each unsaved message.

### What they cost

- A start folds the events that were not saved. That is now up to about 3,000 within ten minutes of a wave, where it was 127. At 0.4 ms each in a log of 200,000, it is about a second, once.
- A purge changes the unread marks up to two seconds later.
- A look at eight or more channels whose news is not a post takes one more round trip. A relay whose last look was mostly in vain is asked the old way, since three liars otherwise cost more than polling.

## What is left, beside a0c9632e

These are cores in the first 20 s of `audience-10000`, from one profile of each build on one machine. a0c9632e's members run no app and keep no marks, so this is not the same work.

| Threads | a0c9632e | dfc09089 | The largest parts now |
| --- | --- | --- | --- |
| Readers who share work | 7.4 | 7.8 | Nothing stands out |
| Members who share nothing | 2.0 | 4.8 | Authors' signatures 1.1, the app's state 0.4 |
| The blocking threads of their stores | 0.1 or less | 1.1 | Reading the marks 0.55, the roster 0.15 to 0.8 |
| Their writers of messages | 0.7 | 1.3 | |
| Idle members | 2.2 | 3.5 | Turns, and asking relays |
| Relays' connections | 4.5 | 4.9 | Sending |
| **The machine** | **22.3** | **29.4** | |

So the relays and the readers are nearly where they were. Of the 7 cores more, 4.4 are the few hundred members who now run the whole app.
Memory grows by 400 MB a second, against 160. Without huge pages Tidewater's grew by 140. Most of the new page faults come from growing the list of 1,200 marks, on whichever thread reads it. That this is what stays is a guess.

Smaller costs that we saw and left:

| | Cores |
| --- | --- |
| Judging posts by the filters | 0.44 |
| `newcomers::follow_half_done` goes through all 40,000 members at each join | 0.15 |
| The app's summary works out who still reads, each time | 0.12 |
| `Extent::estimate` takes 32,768 hashes for each sample | 0.08 to 0.2 |
| `find_former_stores` runs after every fold, and not only after an edit | 0.09 |

**Floors.** A rotation's cryptography is about 0.2 ms for a member, and an idle member spent 2.4 to 3 ms on Zen 3. A reader who shares work spends about 14 µs on a delivery, where [the program with no logic](where-the-time-goes.md#how-long-it-took-beside-the-limit) spends 5. A send's floor was not worked out.

## A changed workload

The lab began with every member having read every channel. Tidewater's quietest channel has a post every three seconds, so within seconds each of 10,000 members owed 1,200 marks.
A mark takes [one envelope](an-open-app-on-the-wire.md#the-floor), which makes 6.7 GB and 12 million deliveries: twenty seconds of the whole peak, on top of the peak.

| Option | |
| --- | --- |
| Make a mark cheaper | Done as far as its floor in bytes. It still costs about a delivery |
| Mark without opening | It would mark channels for reactions and junk |
| Spread each member's marks over a minute | Everyone who returns would wait that long, to serve a moment that no community has |
| **Start members as they are a minute into a peak** | Chosen. Those who are online at the start already have their marks. Joiners, returners and those who leave a channel still pay |

So Tidewater's files now say `start_unread = true`. **That is an easier start than the one that failed,** and still more work than a0c9632e's members did, who had no marks.
[It has since been removed](marks-for-a-screen.md).

## A member's disk

A delivery was to write a third of its 4.5 KB. **That is not done.** These are the bytes for one message in a model of the archive's table and indexes: Python's SQLite, commits of 12, ten uneven channels.

| Pages | To the log | With the timeline's index filled once a second | To the database |
| --- | --- | --- | --- |
| 2 KB, as now | 3,090 to 3,630 | 1,720 to 2,260 | 310 |
| 1 KB | 2,010 to 2,490 | 1,250 to 1,740 | 330 |
| 512 bytes | 1,450 to 1,880 | 1,030 to 1,460 | 360 |

The ranges are for ids that sort by the millisecond and by the second. Ours sort by 64 ms. The floor is the row twice, about 620 bytes.

We had guessed that a commit dirties one page for each channel. It dirties 18 to 21, since each split rewrites the page's neighbours and its parent. Smaller pages split more often, so half the size saves a third and takes 30% more writes.
A late index must be filled before every read of a dozen queries. Only fewer commits come near the floor, and a post would then be shown before it is stored, and twice after a kill.

## Wrong guesses

- That the memory was huge pages. Before the changes it was a quarter less without them at the start, and grew as fast. It was 70 MB for each member who shares nothing, about 1 MB of marks for each of the others, and backlogs.
- That the marks were the only cause. With 5,000 connected the machine stayed full long after them.
