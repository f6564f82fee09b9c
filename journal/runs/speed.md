# Runs for speed, up to 0.1.0

"The present code" here is 435b7ab, which was released as 0.1.0. [Performance](../../docs/performance.md) has the current figures.

**Every figure here, but for [one section](#the-present-transport), is from the first transport, which has since been replaced.** The new one recovers from bursts and raids, but does not yet carry Tidewater, and is slower in calm traffic.
[The journal](../positions-and-feeds.md) compares them. Most of these runs have not been repeated on it.

**The first transport met Tidewater's limits on one machine.** On 32 Xeon cores, which ran the eight relays and all 14,000 members, the whole of it kept every promise and limit,
with a p99 from send to read of **31, 60 and 50 ms** in three runs of one commit. So did the run with a relay killed at peak, and the one over home and phone links.
[On 101 machines](#on-many-machines), sharing nothing and with a relay's power cut, it kept every promise, but its p99 of 623 ms missed the limit.

Where the hardware runs out, it misses the promised deadlines: held to 24 cores, and at earlier commits on 32 slower cores and on 200 machines.
No run has broken agreement, authority or secrecy, or sent under a stale key.

    make bench                       # every run below but the relay's, and the plots
    make bench ONLY='members-*'      # the names are those in the tables

A figure is from **one run** unless it says otherwise, on a virtual machine whose host had other tenants. Times and memory are those of the
members that [share nothing](../../crates/lab/README.md#what-a-member-is). [promises.md](../../docs/security/promises.md) defines the figures, and
[results/runs.jsonl](../../results/runs.jsonl) has the latest run of each name that is plotted, and the runs at 84d4d8f that are tabled. Of many earlier ones only the figures here were kept.

## The present transport

### The latest runs

**The present code (435b7ab) kept every promise in no run with 5,000 or 10,000 connected.** These runs of `audience-5000` and `audience-10000` took turns with 8d005a7, on 32 AMD EPYC cores and three new seeds.
Every member is judged, not only those who share nothing. The last column is the processor time that the host withheld, of about 4,000 s.

| Connected | Seed | Code | Late adoptions | Slowest | Missed deliveries | `silence` broken | p99 | Cores busy: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 4401 | 8d005a7 | 305 | 35 s | 0 | 0 | 1.8 s | 18.1, 7.9 | 17 s |
| | | 435b7ab | 138 | 66 s | 8,445 | 39 | 23 s | 17.9, 8.0 | 187 s |
| | 4402 | 8d005a7 | 89 | 40 s | 1,330 | 15 | 11 s | 17.7, 7.8 | 82 s |
| | | 435b7ab | 123 | 46 s | 0 | 0 | 3.6 s | 18.0, 8.2 | 18 s |
| | 4403 | 8d005a7 | 927 | 59 s | 30 | 0 | 3.1 s | 17.7, 7.8 | 27 s |
| | | 435b7ab | 582 | 22 s | 0 | 0 | 3.0 s | 17.9, 8.1 | 106 s |
| 10,000 | 4401 | 8d005a7 | no report | | | | | | 13 s |
| | | 435b7ab | no report | | | | | | 118 s |
| | 4402 | 8d005a7 | no report | | | | | | 32 s |
| | | 435b7ab | 294 | never | 1,580,518 | 239 | never | 19.9, 8.4 | 8 s |
| | 4403 | 8d005a7 | 1,741 | never | 2,208,080 | 388 | never | 19.8, 8.1 | 18 s |
| | | 435b7ab | no report | | | | | | 52 s |

A run without a report was stopped after 250 s, some 80 s after its load and settling time should have ended, so nothing is known of its promises. The two reports at 10,000 also have `convergence` broken (21 times at 435b7ab, 136 at 8d005a7)
and `sends_complete` (1,427 and 2,477). In that run of 435b7ab, 1,489 members had not caught up when the load began. No report has any other promise broken, `no_stale_key` among them.
These runs vary too much to show that either commit is the better. [The journal](../why-the-peak-is-late.md) says where the time goes.

**The promises hold up to about 3,000 connected, but not surely.** No load was shown to keep them in three runs of three on the present code. The runs below are of the code shortly before it, and took turns with nothing.
"The attempt" is [a fix that was left out](../bugs/reconnection-in-a-wave-adopts-late.md). With so few senders, 1 to 2% of the messages are not sent at 3,000 (`make bench ONLY=audience-3000`), and 19% at 2,500.

| Connected | Seed | Code | Promises broken | Slowest adoption | p99 | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 4102 | 120caf3, with counters | none | 4.2 s | 0.7 s | under 141 s |
| 3,000 | 4301 | e7375c8 | `adoption` 3 | 13.0 s | 1.6 s | 195 s |
| | 4302 | | none | 6.6 s | 2.5 s | 171 s |
| | 4303 | | none | 4.7 s | 1.8 s | 208 s |
| | 4201 | 4a5f0a4, with the attempt | none | 8.0 s | 1.1 s | 5 s |
| | 4202 | | none | 4.3 s | 1.1 s | 5 s |
| | 4203 | | none | 6.6 s | 1.1 s | 15 s |
| 5,000 | 4101 | 120caf3 | `adoption` 61 | 46 s | 2.4 s | 5 s |
| | | … with counters | `adoption` 121 | 46 s | 2.8 s | under 141 s |
| | | … and the attempt | no report in 330 s | | | 621 s in these two |
| | | … and a quicker change of primary | `adoption` 3,450, `delivery` 1,803, `silence` 36 | never | 24 s | |
| | | 4a5f0a4, with the attempt | `adoption` 59 | 15.6 s | 4.3 s | 77 s |

Every one of them missed the limit of 250 ms on the p99.

### Earlier runs

`make bench ONLY=audience-5000`, before and after most of the fixes in [the index of bugs](../bugs/README.md). The runs took turns on 32 AMD EPYC cores. The host withheld about 3% of the processor time in the first, and under 1% in the others.

| Commit | Late adoptions | Missed deliveries | p99 | Cores busy: members, relays |
| --- | --- | --- | --- | --- |
| 8d005a7, before | 2,271 | 4,664 | 10.5 s | 17.8, 8.0 |
| | 1,115 | 1 | 2.4 s | 17.5, 7.7 |
| | 815 | 12 | 2.2 s | 17.7, 7.6 |
| 94f8dad, after | 2 | 213 | 3.4 s | 16.2, 11.1 |
| | 2 | 853 | 6.6 s | 16.6, 10.3 |
| | 76 | 83 | 3.3 s | 15.9, 11.3 |

The second run of 94f8dad also broke `silence` once. So the fixes made adoption much better and delivery worse, and cost about a fifth more processor time, most of it in the relays.
An independent review had one run keep every promise, with a p99 of 1.1 s, with only the first fixes (17b9d46). The relays' extra time went to [stewards who all compared the relays](../bugs/every-steward-compares.md).

These runs came after that was fixed, and [three](../bugs/slow-primary-is-treated-as-a-liar.md) [other](../bugs/overlapping-gaps-hold-sends.md) [causes](../bugs/slow-line-adopts-late.md) of wasted work. They took turns in the same way, on the scenario's own seed.
The last column is the processor time that the host withheld, of about 3,500 s at 5,000 and 4,500 s at 10,000.

| Connected | Code | Late adoptions | Missed deliveries | p99 | Cores busy: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 8d005a7 | 2 | 15 | 3.4 s | 17.9, 8.0 | 27 s |
| | | 4 | 0 | 3.0 s | 17.6, 7.8 | 2 s |
| | | 2 | 3 | 1.4 s | 17.6, 7.7 | 5 s |
| | After | 241 | 397 | 5.1 s | 17.9, 8.2 | 52 s |
| | | 70 | 0 | 2.0 s | 17.7, 8.4 | 1 s |
| | | 4 | 0 | 1.8 s | 17.4, 8.4 | 2 s |
| 10,000 | 8d005a7 | 3,755 | 3,472,085 | never | 19.6, 8.0 | 66 s |
| | | 4,806 | 2,539,483 | never | 19.7, 7.9 | 41 s |
| | | 2,577 | 3,900,998 | never | 19.5, 7.7 | 80 s |
| | After (99a2792) | 1,785 | 1,225,469 | never | 19.7, 8.2 | 18 s |
| | | 1,074 | 1,446,566 | never | 19.4, 8.6 | 28 s |
| | | 658 | 311,359 | 57 s | 19.3, 8.5 | 1 s |

**No run kept every promise.** The relays are back to 8.4 cores from 11. But at 5,000 the code uses 6% more processor time than 8d005a7, and had more late adoptions in each pair of runs.
8d005a7 did far better here than in the table above, so only runs that took turns can be compared. After the fixes, members who share nothing adopted within 2.2 s at 5,000.
At 10,000 the machine is full, and every run also broke `convergence` and `silence`, and all but the last `sends_complete`. None broke `no_stale_key`.

These runs of `audience-5000` took turns after [more wasted work was removed](../bugs/announced-past-is-searched-for.md) (d651622).

| Code | Late adoptions | Missed deliveries | p99 | Cores busy: members, relays | Withheld |
| --- | --- | --- | --- | --- | --- |
| 8d005a7 | 1,076 | 18 | 6.6 s | 18.2, 8.1 | 93 s |
| | 26 | 567 | 7.0 s | 17.6, 7.8 | 78 s |
| | 169 | 5 | 4.1 s | 17.7, 7.6 | 22 s |
| d651622 | 1,162 | 53,164 | 36 s | 17.9, 7.7 | 264 s |
| | 149 | 485 | 11 s | 18.1, 7.9 | 197 s |
| | 7 | 77 | 5.1 s | 18.1, 8.0 | 166 s |

**No run kept every promise, and these runs show no gain.** The first of d651622 also broke `convergence` and `silence`, and in its last, 1,623 members had not caught up when the load began.
The host withheld more time from every run of d651622 than from any of 8d005a7. Whether that is chance or the code's doing is not known. By the host's count d651622 used 11% more processor time, warm-up included. None broke `no_stale_key`.

On the way there, single runs were made of builds with counters in them. They did not take turns with anything.

| Connected | Changes so far | Late adoptions | Missed deliveries | p99 | Withheld | |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | Fewer signatures checked | 323 | 10 | 4.1 s | 34 s | 3,660 members had not caught up when the load began |
| 10,000 | The same | | | | 7 s | Stopped without a report, 150 s after the load ended |
| 5,000 | … and one list of removals at a start | 50 | 0 | 2.3 s | 16 s | |
| 5,000 | … and a rotation's announced past fetched at once | 2,634 | 0 | 3.8 s | 97 s | |
| 5,000 | The same | 0 | 27 | 5.0 s | 101 s | |

## The targets

These are the first transport's results, so "met" does not speak of the present code. That misses Tidewater's p99, adoption and delivery ([above](#the-present-transport)).
At 8d005a7, on two cores, it also took 2.4 and 2.7 s for the 50 messages of `quiet-channel`, and a return to `members-40000` took 0.47 MB where it had taken 0.30.

| | Target | Measured | | Run | Commit |
| --- | --- | --- | --- | --- | --- |
| Tidewater's p99 | 250 ms | 31, 60, 50 ms | met | [`tidewater`](#every-whole-run) | 84d4d8f |
| … the next goal | 50 ms | The same | **partly** | the same | |
| … over home and phone links | 1 s | 295 ms | met | `tidewater-wide` | 84d4d8f |
| … and a lone ban's lockout there | 4 s | 1.9 s. It was up to 6.1 s [before cohorts were precomputed](#bans-that-cost-more) | met | the same | |
| … worst 10 s, with a relay killed | 1 s | 0.13 s | met | `tidewater-relay-killed` | 84d4d8f |
| Silence after a ban, p99 | 1 s | 0.53 s | met | `tidewater`, the worst of the three | 84d4d8f |
| Lockout: a lone ban, and in the wave | 2 s, 45 s | 0.57 s, 39.5 s | met | the same | |
| Adoption: p99, and the slowest | 1 s, 10 s | 0.49 s, 0.93 s; 1.6 s among those who share, and 6.0 s once at 682a684 | met | the same | |
| Epochs for the wave | 10 | 9, and one each for two other removals | met | the same | |
| One client's heap | 60 MB | 35 MB | met | the same | |
| Copies that the worst reader downloads | 2.5 | 1.16; 1.49 in `returners`; 2.7 on 101 machines | **partly** | the same | |
| Lockout of one who made every cohort | 15 s | 0.3 s, as chat is held: for 0.7 s on a LAN, and **18 s** from a home line | **partly** | [`maker-banned*`](#bans-that-cost-more) | 3ed73ff, 236e2fd |
| Return after 200 epochs | 2 s, 3 MB | 1.65 s, 2.76 MB; more in the wave | **partly** | `returners` | 84d4d8f |
| First join | 5 s, 8 MB | 3.7 s, 7.3 MB; more in the wave | **partly** | the same | |
| An idle member, outside a wave | 2 KB/s | 0.53 KB/s | met | the same | |
| 50 messages over 2,000 epochs | 2 s | 0.47 s | met | `quiet-channel` | 84d4d8f |
| Relay on 4 cores: durable events a second | 20,000 | 48,580 | met | `make bench-relay` | 6fdccc0 |
| … deliveries a second | 1,000,000 | 3,228,504 or 419,494 | **partly** | [below](#the-relay) | 6fdccc0 |

The rows at 84d4d8f are from the Xeon. In the wave, where the scenarios set no limit on them, a return takes up to 1.8 s and **3.4 MB**, a join 4.0 s and **8.8 MB**, and an idle member 11 KB/s.
Over home and phone links they take **4.7 s and 7.9 s**, and on 101 machines they took **5.6 s and 7.8 s**.

On `steady.toml` the p99 fell from 96 ms at the first version to **30 ms**, on 43% less CPU. Those are the medians of three alternating runs
each, and [the journal](../baseline.md) has them all, with what got worse.

## Through the ban wave

![The p99 of each second, with rotations marked](../../docs/plots/latency-over-time.svg)

Each step is the worse p99 of two seconds, over all members, in the latest run of each name.

### Every whole run

These are all that were played to the end since the machine [first came to hold it](../carrying-tidewater.md). The Xeon had other work
during most of its runs. The EPYC's host withheld anything from 8 to 2,500 CPU-seconds in a run, which decides much of the result.

| Run | Commit | Processor | p50 | p99 | Promises broken | Cores: members, relays, liars |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewater` | c2ef717 | Xeon | 19 ms | **98 ms** | None, and every limit met | 15.7, 6.8, 1.2 |
| `tidewater` | 6fdccc0 | EPYC | 504 ms | 5.4 s | Adoption, convergence, sends complete | 18.1, 8.3, 1.8 |
| `tidewater` | 6fdccc0 | EPYC | 199 ms | 2.6 s | Adoption | 18.0, 7.8, 1.7 |
| `tidewater` | 6fdccc0 | EPYC | | | A worker was killed at 360 s, probably for memory. The host withheld 902 CPU-seconds | |
| `tidewater` | aa09da7 | Xeon | 18 ms | **99 ms** | None, and every limit met | 16.1, 7.1, 1.3 |
| `tidewater-wide` | 2c09146 | Xeon | 119 ms | 324 ms | None. Lockouts of 4.4 s and 45.3 s missed 4 and 45 | 18.4, 6.9, 1.3 |
| `tidewater-wide` | 2cc5b5d | Xeon | 122 ms | 885 ms | Adoption and silence, once each for one member. A lockout of 45.5 s | 19.1, 7.1, 1.3 |
| `tidewater-relay-killed` | 2cc5b5d | Xeon | 27 ms | infinite | Adoption, convergence, sends complete, delivery, silence | 17.8, 7.2, 1.3 |
| All three, once each | c324b29 | EPYC | 20 s or more | infinite | Collapsed, with the host withholding 2,300 to 2,500 CPU-seconds from each | |
| `tidewater` | a36c12d | Xeon | 16 ms | **54 ms** | None, and every limit met | 14.5, 6.6, 1.2 |
| `tidewater-wide` | 832e3ba | Xeon | 115 ms | **311 ms** | None, and every limit met | 17.2, 6.7, 1.3 |
| `tidewater-relay-killed` | 832e3ba | Xeon | 17 ms | **58 ms** | None, and every limit met | 14.8, 6.7, 1.3 |
| `tidewater` | bb74734 | Xeon | 17 ms | **93 ms** | None, and every limit met | 15.5, 7.0, 1.3 |
| `tidewater` | 937afe1 | Xeon | 16 ms | **47 ms** | None, and every limit met | 14.9, 6.7, 1.2 |
| `tidewater-relay-killed` | 937afe1 | Xeon | 17 ms | **80 ms** | None, and every limit met | 15.5, 6.9, 1.3 |
| `tidewater` | 937afe1 | EPYC | 74 ms | 3.4 s | Adoption 321 times, all among members who share, and silence once | 16.6, 7.7, 1.6 |
| `tidewater-relay-killed` | 937afe1 | EPYC | 22 ms | 811 ms | None. The worst 10 s had a p99 of 3.8 s | 16.0, 7.4, 1.5 |
| `tidewater-wide` | 937afe1 | EPYC | 147 ms | 918 ms | None. A lockout of 6.1 s missed 4 | 17.8, 7.3, 1.6 |
| `tidewater` | 1b9f33b | EPYC | 2.3 s | infinite | Seven, after it fell behind for good at about 190 s | 19.2, 7.5, 1.8 |
| `tidewater` | 1b9f33b | EPYC | 22 ms | 1.07 s | None | 15.8, 7.3, 1.5 |
| `tidewater` | f1efbdc | Xeon | | **38 ms** | None, and every limit met | 12.8, 6.2, 1.2 |
| `tidewater` | c693a0b | 24 of the Xeon's cores | 737 ms | infinite | Adoption, convergence, sends complete, delivery and silence, after it fell behind for good at 213 s | 14.1, 6.3, 1.3 |
| `tidewater-relay-killed` | 4c3263c | Xeon | 16 ms | **62 ms** | None, and every limit met | 13.7, 6.6, 1.3 |
| `tidewater-wide` | 4c3263c | Xeon | 113 ms | **291 ms** | None, and every limit met | 16.7, 6.8, 1.3 |
| `tidewater` | e953136 | Xeon | 16 ms | **62 ms** | None, and every limit met | 13.5, 6.6, 1.2 |
| `tidewater` | e953136 | 27 of the Xeon's cores | 18 ms | 483 ms | None | 12.6, 5.9, 1.2 |
| `tidewater` | 682a684 | Xeon | 17 ms | **62 ms** | None, and every limit met | 14.4, 7.0, 1.3 |
| `tidewater-wide` | 682a684 | Xeon | 114 ms | **291 ms** | None, and every limit met | 16.8, 7.0, 1.3 |
| `tidewater` | 84d4d8f | Xeon | 15 ms | **31 ms** | None, and every limit met | 12.4, 6.0, 1.1 |
| `tidewater-relay-killed` | 84d4d8f | Xeon | 16 ms | **45 ms** | None, and every limit met | 13.3, 6.3, 1.2 |
| `tidewater-wide` | 84d4d8f | Xeon | 114 ms | **295 ms** | None, and every limit met | 16.5, 6.8, 1.3 |
| `tidewater` | 84d4d8f | Xeon | 16 ms | **60 ms** | None, and every limit met | 13.8, 6.7, 1.2 |
| `tidewater` | 84d4d8f | Xeon | 16 ms | **50 ms** | None, and every limit met | 13.4, 6.5, 1.2 |

The first was built just before c2ef717 was rebased onto ten other commits. One commit varies by a factor of two from run to run, so 84d4d8f is not shown to be faster than those just before it.

**What gives way** is the machine. The end of the wave takes 23.5 of the Xeon's cores, and a burst needs somewhere to go: with 27 it keeps its promises, and with 24 it does not
(`taskset -c 0-26 moot-lab run …`). The same work takes an eighth more on the EPYC, whose 32 are therefore worth about 28. **The EPYC has not been tried again** since
[a tenth came off the work](../room-to-spare.md).
1b9f33b is a trial in the lab that was taken back.
Part of the gain since aa09da7 is the lab's own and not the product's: huge pages, freed memory kept for longer, and more sharing
([the steps](../carrying-tidewater.md#from-99-ms-toward-50)).

A 70-s cut of Tidewater, old and new alternately on the EPYC:

| | First | Second, without huge pages | Third |
| --- | --- | --- | --- |
| b15fdbd: p99, and CPU-seconds withheld | 15.7 s and three promises broken, 164 | 176 ms, 8 | 508 ms, 37 |
| 3625b37 | 315 ms, 43 | 147 ms, 8 | 119 ms, 8 |

## Bans that cost more

A lone ban's rotation used to carry the cohorts for every join and leave since the last one. That is presumably why three earlier whole runs had a lone lockout over 4 s. Stewards now
[precompute those](../dealing-ahead.md), and make large rotations on every core. These are 40,000 members on the Xeon, with staff on 20 Mbit/s unless it says LAN. Each figure is the worst of three alternating runs.

| Run | | Before (ae4c03e) | After (3ed73ff) |
| --- | --- | --- | --- |
| `lone-ban-120` | Lockout, after 240 came or went | 1.76 s | 0.61 s |
| `lone-ban-600` | … after 1,200 | 3.69 s | 1.12 s |
| `lone-ban-latecomers` | … after 600 came, with half of those online too late for the deals | 3.61 s | 1.26 s |
| `maker-banned-lan` | Chat's wait while every cohort is made anew | 2.6 s | 0.72 s |

From a home line that wait is about 18 s (`maker-banned`, one run), nearly all of it the upload.

## Against load

![Latency and busy cores against the number connected](../../docs/plots/latency-against-load.svg)

This is Tidewater at a quarter of its length, on the Xeon at 1b9f33b. Every run kept every promise.

| Connected | Deliveries a second | p50 | p99 | Cores busy |
| --- | --- | --- | --- | --- |
| 5,000 | 306,000 | 14 ms | 30 ms | 17.1 |
| 10,000 | 610,000 | 18 ms | 67 ms | 24.6 |
| 12,500 | 754,000 | 18 ms | 96 ms | 24.4 |
| 15,000 | 903,000 | 29 ms | **1.4 s** | 28.5 |

So **one machine's ceiling lies between 750,000 and 900,000 deliveries a second**, a seventh of the 6 million that the design looks to. What gives way is its
processors, two thirds of which go on the members, who would have their own. The same work costs more or less with the host's other tenants, as the middle two rows show.
On VMs the first thing to fill was a relay's network, at 30,000 to 55,000 packets a second each way.

## On many machines

**Tidewater has not been played on 1,000 machines.** The most that could be had was 200 VMs, once, and that run **broke three promises**: the relays' networks
filled, the p99 was 22 s, and it showed [a bug that lost messages](../when-a-relay-comes-back.md). With that mended it has kept every promise on 42 and on 101,
but has not been tried on 200 again. [The journal](../real-faults-on-many-machines.md) has every run and every refusal, and
`results/many-machines.json` at 0b33b0e7 the last run's report.

It was `tidewater.toml` unchanged at e953136, with its three liars, and an honest relay's VM without power from 200 to 260 s. The relays
had 8 VMs of 8 cores, and the members 93 of 3. **No member shared anything.** Each VM's traffic went through a user-space tunnel of one
thread, and the processors (AMD EPYC) had other tenants, which took up to 2 cores from a relay and 1 from a worker.

Its plot is `docs/plots/many-machines.svg` at that commit. There are [later runs](../the-peak-on-many-machines.md).

| | On 101 machines | On 42 (937afe1) |
| --- | --- | --- |
| Promises | All eighteen held, over 228 million deliveries | The same |
| Load carried | 3,001 messages and 594,000 deliveries a second | The same |
| Send to read: p50, p99, p99.9 | 36 ms, **623 ms**, 2.4 s | 27 ms, **291 ms**, 1.6 s |
| … p99 in quiet channels | **582 ms** | **258 ms** |
| Adoption: p99, and the slowest | 0.56 s, 2.7 s | 0.43 s, 2.6 s |
| Silence after a ban, p99 | 0.92 s | 0.36 s |
| Lockout: a lone ban, and in the wave | **4.5 s**, 43.1 s | 0.31 s, 41.1 s |
| Epochs | 11 | 11 |
| Clock error | 26 ms at most | 21 ms |
| CPU, from outside | The median VM, with about 150 members: 60% of 3 cores before the wave, and 75% in it. The busiest: 100% | 55%, 72% and 95% of 8 |
| Memory, from outside | The median VM: 47% of 12 GiB at 50 s and 75% at 330 s, page cache included. The most: 79% | 51%, 77% and 80% of 32 GiB |
| CPU and peak memory, by the lab | A relay: 0.5 to 1.0 cores and 0.6 to 1.1 GB. A VM's members: 1.0 to 1.8 cores and 6.1 to 6.7 GB. One client's heap: 42 MB | Much the same for each member |

Figures in bold miss the scenario's limits, so both runs count as failed. On 101 machines the four honest relays' tunnels were 72 to 85% busy during the cut, reached 90 to 98% and
dropped packets, and the busiest workers had no more room. From outside we were given only the median and the five busiest VMs, which were never relays.

Earlier commits broke six promises on 40 VMs, and two on 49. A lighter load kept every promise on 100 VMs, 92 of them with one core, through real power cuts, partitions, pauses, slow and full disks,
wrong clocks, a bad network and destroyed machines (e953136). So did a still lighter one on 14 VMs at 9adb5d8.

## Against members

![Time, bytes and memory against members](../../docs/plots/cost-against-members.svg)

`members-*` at 84d4d8f, on the Xeon: 40 connected, 50 ms round trip, 50 Mbit/s, and returners 20 epochs and 100 bans behind. Each figure is
the worst of one ban, ten returns or five joins. The four runs shared the machine with the three below, and kept every promise.
That slowed the first two's joins: two at a time, twice each, they took at most 0.57 and 1.2 s.

| Members | Ban to lockout | First join | Return | A client's heap |
| --- | --- | --- | --- | --- |
| 4,000 | 0.40 s | 1.3 s, 0.71 MB | 1.1 s, 0.23 MB | 3.3 MB |
| 40,000 | 0.43 s | 2.4 s, 3.9 MB | 0.78 s, 0.29 MB | 18 MB |
| 400,000 | 0.52 s | 8.1 s, 35 MB | 1.9 s, 0.24 MB | 173 MB |
| 1,000,000 | 0.42 s | 22 s, 87 MB | 5.2 s, 0.27 MB | 396 MB |

A ban takes as long at any size. A first join does not: it downloads 87 bytes for each member, and a client holds about 400.
At 1,000,000 the p99 of chat was **8.7 s**, against about 114 ms at the other sizes. When we looked, the slow seconds were just those in which newcomers, who are made to speak after 10 s, were still
joining; in the rest it was under 125 ms (f1efbdc). An earlier trial of that size (b3d9be6, on an
overloaded machine) broke the promises of adoption and delivery for at least one member, with 25 of 60 members late for the start.

## Against the length of the log

![Time, bytes and memory against bans in the log](../../docs/plots/cost-against-log.svg)

`log-*` at 84d4d8f: the same, with 40,000 members. Each ban is an event of its own, and returners have missed nearly all of them.

| Bans in the log | First join | Return | A client's heap |
| --- | --- | --- | --- |
| 100 | 2.4 s, 3.9 MB | 0.78 s, 0.29 MB | 18 MB |
| 10,000 | 3.8 s, 6.7 MB | 1.6 s, 2.2 MB | 33 MB |
| 30,000 | 3.9 s, 12.3 MB | 3.4 s, 6.2 MB | 55 MB |
| 100,000 | 10.3 s, 32.1 MB | 8.3 s, 19.9 MB | 152 MB |

Each event adds 283 bytes and about 0.09 ms to every later join, and 1.3 KB to every client's peak. Without checkpoints, a community
of 40,000 passes 8 MB a join at about 15,000 such events, and 60 MB of heap at about 33,000.

## A quiet channel

In `quiet-channel`, 20 members who started with the log and no keys open a channel whose last 50 messages are spread over 2,000
epochs. At a round trip of 50 ms the slowest had them in 0.47 s (84d4d8f), and the checker found none missing. Its `idle_bytes_per_client_s` of 7 KB/s counts
those 20 as idle, with all that they fetch.

On the present transport it took 2.5 s, against a limit of 2. A trace showed the likely cause: each batch of key pieces that arrives starts a small search of its own, some 25 in all,
and they take turns at one request for each connection, with a round trip to list and another to fetch. Nothing was tried.

## The relay

`make bench-relay ARGS='--workloads ingest,one-tag-each,ten-tags-each'` at 6fdccc0: 4 EPYC cores each, 600-byte events, one run.
nostr-rs-relay does not sync before it says OK. [relay.md](relay.md) has two more runs, on an overloaded machine.

| Each second | moot | nostr-relay-builder 0.44 | nostr-rs-relay 0.8.12 |
| --- | --- | --- | --- |
| Events acknowledged, no readers | 48,580 | 4,015 | 1,389 |
| Deliveries to 1,000 readers, each on 10 of 100 tags | 3,228,504 | 109,155 | 62,488 |
| … each on 1 of 100 tags | 419,494 | 13,849 | 8,786 |

With one tag each, a million deliveries would need 100,000 events a second, and 4 cores cannot check that many signatures.

**Stock relays.** With real clients, eight nostr-relay-builders carried a twentieth of Tidewater with a p99 of 258 ms, and eight nostr-rs-relays
did not. Two or three stock relays among ours did no harm at a quarter and a tenth. [relay.md](relay.md#real-clients-on-stock-relays) has those runs.

## Not measured

- The ceiling on many machines.
- The ceiling on one machine, `steady` and the relay's figures, since the commits named beside them.
- Tidewater on many machines, since stewards began to precompute cohorts.
- A client's whole resident memory: the heap leaves out SQLite's caches, stacks and socket buffers.

## What the first fixes after 0fc936e cost

`audience-5000`, in turns on an idle machine of 32 cores. b646a3f7 has about half of those fixes, and lacks the rework of gaps and the relay's pings. No run broke a promise.

| Turn | 0fc936e: p99, ms | Cores of workers | Seconds waited for the host | b646a3f7: p99, ms | Cores of workers | Seconds waited |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 108 | 11.9 | 2 | 139 | 12.0 | 2 |
| 2 | 89 | 12.1 | 3 | **422** | 13.8 | 53 |
| 3 | 182 | 12.7 | 71 | **434** | 13.7 | 74 |

The two bold runs miss the limit of 250 ms. The host was busier in both, but as busy in the third run of 0fc936e, so this does not rule out a slowdown.
One run of 9124ba18, which has them all, kept every promise and limit with a p99 of 178 ms, and waited 16 s for the host.
One of ccd3d219, with the single record of gaps and most later fixes, did too, with 135 ms and a wait of 6 s.
So did one of 3fe35494, with 117 ms and a wait of 6 s.
One of e4124918 kept every promise and **missed three limits**, with 1,098 ms. It waited 93 s for the host.
On one quiet host, 68ba752d then had 108 ms with a wait of 6 s, and 5dd0925d 75 ms with a wait of 2 s. Both kept every promise and limit.

## What all the fixes after 0fc936e cost

In turns, on a machine of 32 cores. A run that waited over 100 s for the host is spoiled, and is in brackets. 31a6ec72 lacks the last fixes, and 1f35256b has them all.

| Turn | 0fc936e: p99 of `audience-5000`, ms | Cores of workers | Seconds waited | 31a6ec72: p99 | Cores of workers | Seconds waited |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 104 | 12.0 | 76 | 104 | 11.8 | 10 |
| 2 | 89 | 11.2 | 12 | (127) | (12.1) | 105 |
| 3 | 104 | 11.6 | 11 | 160 | 12.4 | 73 |

All six kept every promise and limit. Where both waited about 10 s, they are alike.

| Turn | 0fc936e: p99 of `steady` and of `audience-5000`, ms | Seconds waited | 1f35256b: the same | Seconds waited |
| --- | --- | --- | --- | --- |
| 1 | (504, 4,260) | 2,038 | (37, 283) | 296 |
| 2 | 28, 47 | 7 | (87, 1,229) | 826 |
| 3 | 28, 77 | 33 | (No result) | 1,220 |

**Every run of 1f35256b is spoiled, so this does not rule out a slowdown.** Its two results kept every promise, and missed the limit of 250 ms. The spoiled run of 0fc936e broke `delivery`.
The third turn also played the whole of `tidewater`, and was stopped at 900 s, before it had printed anything.

02687947 has later fixes too. Each turn played `steady` and then `audience-5000`. The command failed to print the p99s, so only the verdicts are known.

| Turn | 0fc936e: limits of `audience-5000` | Cores of workers | Seconds waited | 02687947: limits | Cores of workers | Seconds waited |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Met | 11.9 | 11 | Met | 11.8 | 8 |
| 2 | Met | 10.8 | 3 | (Missed three) | (13.2) | 937 |
| 3 | (Met) | (11.9) | 129 | **Missed the p99 of 250 ms** | 12.5 | 80 |

Every run kept every promise, and `steady` met its limits in all six, on 6.9 cores of workers against 6.6 to 6.9. Where the host was quiet the two are alike. **A slowdown on a busy host is not ruled out.**
On an idle machine, in one run each, 02687947 kept every promise and limit: `audience-5000` had a p99 of 54 ms, and the whole of `tidewater` 78 ms.
