# No herds

## The problem, and how we knew

At 7224acf9, with processors to spare, 42 of Tidewater's 73 slow seconds lay at a rotation and 15 at the start of the wave. Ten thousand members did the same thing in the same second.
We counted what one member does, on the virtual clock (`hostile::herds`) and in traces of a cut with 90 real members, and then profiled 480 idle ones.

| What the traces showed | Where it came from |
| --- | --- |
| A passive member took a wave's first 10 to 15 s ban by ban, opened 31 feeds to doze, and opened them again after it | The log decided when she dozed, and all see the same log |
| Meanwhile, with a lying primary, each dropped ban cost a list on all eight relays | A reader waits 220 ms for a parent, and the ids take up to 1.5 s |
| A rotation was 16 frames and usually no request: a piece or its id, and the rotation, from each relay | Every relay sent both at once |
| A dozing member who watched any channel got 4 to 5 frames a second, not 1.5 | The relay sent her batch along with each look for news, even one that found none, and at a phase of its own |
| The replaying liar sent 0.7 frames a second, long after it was caught | Only its control feeds were closed |
| Each reconnection held sends for 2.0 s | [The same liar](bugs/sends-wait-for-a-caught-liar.md) |
| `silence` had a step at 0.95 s | At ten bans a second by 60 moderators, one in seven follows its signer's last within a second, and waited for the rest of it |
| In the first seconds every passive member looks for 36 marks | All channels are quiet in the warm-up, so she watches all 1,200, and then all have news |

## When to doze

| Option | Numbers | |
| --- | --- | --- |
| Change a live feed's pace with a new record | Not built. It would make each change cheaper, and leave them all in one second | |
| Doze after 30 s of silence, in any community | It failed four tests. Two were [a bug](bugs/dozer-marks-every-post.md). Nearly every message of a sleepy community would take one more round trip | |
| One slow pace for all, with bans riding along with chat | Not built. It needs no state and no syncs, but rests on a relay's SHOULD, and a reader of a quiet channel would see a purge 3 s late | |
| Intervals under 5 s, which a relay skips for a quiet feed | Not built. A lone ban would again be 80,000 writes at once | |
| **From 1,000 members on, doze by her own silence alone** | Below | Chosen |

She starts dozing. Typing wakes her, and so does the fourth message in a row, when her syncs have cost what opening the feeds will. Smaller communities keep the old rule.

On the virtual clock, for one passive member among 1,200 on eight honest relays. The first figure is with the old rule. The test's relays do not hold a quiet feed, so they cannot show what the later changes save.

| | Requests | Frames in | Wake-ups |
| --- | --- | --- | --- |
| A wave's first 15 s | 39, 17 | 243, 118 | 113, 13 |
| Its next 15 s | 8, 8 | 76, 66 | 10, 8 |
| The 30 s after it | 47, 16 | 83, 52 | 12, 7 |
| A ban and its rotation | 0, 0 | 32, 24 | 3, 2 |
| A return and its first minute | 175, 175 | 359, 359 | 26, 11 |
| Ten minutes at rest | 192, 192 | 208, 208 | 174, 24 |
| Three announcements | **0, 24** | | |

A reader's figures did not change: 157 wake-ups in 15 s of a wave. **The price is the last row.** In a large community, each of the first three messages after a silence costs a round trip and a sync on each relay, for every dozing follower.

## The other changes

None was timed alone. The figures are counts, or shares of the profile of idle members.

| Change | Gain | Price |
| --- | --- | --- |
| An idle member takes rotations at once from four relays of eight, and from the rest with her next batch | 45% fewer writes in a relay's burst, by arithmetic. Two would save 68%, but liars could then be both | If three lie and the fourth hangs, adoption takes up to 6 s more. That was not tested |
| Alerts end at her ticks, and one with no news sends nothing along | From 4 or 5 frames a second to 1.5, by arithmetic, for one who watches a channel | |
| A caught liar's rotations and keys are not read | 0.7 frames a second in Tidewater | |
| Held cohorts keep their derived keys | One multiplication of about five. Opening was a third of a rotation's 0.5 ms | 130 bytes for each |
| A rotation's envelope is checked when it is first needed | 0.13 cores in a rotation's seconds with 5,000 connected | It is kept whole |
| The sets of alerts outlast bans and rotations, and a few watched channels are found by search | `Directory::update` was 3% of an idle member in a wave, and is now under 1% | |
| Earlier keys' pieces have the priority of late chat | None is fetched twice to save time | On a full line they wait behind chat |
| A moderator's next few bans wait half a second | The step at 0.95 s should halve | A burst has up to two more events |
| [Honest chat is no junk to a late reader](bugs/lateness-passes-for-a-flood.md) | Not measured | |

## On real processes

A cut of Tidewater with 600 connected, of whom 480 are idle members who share: 500 messages a second, a lone ban at 12 s, and ten bans a second by four moderators from 20 s.
It ran on four cores of a machine that had 50 to 110 threads waiting, so only processor time is given, in ms a second for all 480. The later build has unrelated changes too, and lacks the start in a doze.

| | The first 6 s | Calm | Around a rotation | The wave's first 15 s | Later in it |
| --- | --- | --- | --- | --- | --- |
| 7224acf9, one run | 223 | 145 | 194 | 195 | 171 |
| a3424b89, two runs | 274, 325 | 155, 177 | 171, 187 | 115, 139 | 164, 155 |

So a wave's start fell by a third, the rest is within the noise, and **the first seconds were worse**. Members began to doze then, and opened 35 feeds each. They now start dozing, which only the virtual clock has measured.
Two more runs, with Tidewater's rate for each moderator, were starved of processor time and show nothing. So that the step in `silence` has moved to half a second is unmeasured.

With 5,000 connected on 32 cores, 61be40be's wave no longer began slowly, and its idle members took 1.5 to 1.8 cores where 7224acf9's took 2.25. A rotation still made 1 to 2 s slow, and the first 4 s had a p99 of 0.5 to 2 s.
With 10,000, idle members took over 10 s to adopt the first rotation in both runs, since their threads were full.

## What failed, and wrong guesses

- **Three bans at once.** Three tests of `rate_limits` rightly want a quick burst to share one event, so the second waits half a second.
- **Earlier keys at the priority of admissions.** Tallies use that turn, and beside a liar that ends no answer a page took 20 s where 19 are allowed.
- **Alerts every 6 s in a large community.** That broke two tests, which want a mark within seconds, and was on the main branch for six minutes.
- **That dozing explains a relay's 350,000 stored results a second.** Opening a feed again lists nothing. We never saw those results in a small run. Searches for gaps, or marks, are likelier.
- **That a rotation makes members send requests.** In a healthy run it makes almost none. They come with lateness, when ids overtake a piece.

## What stands in the way

- **The first seconds.** Marks cost idle members 0.5 to 0.6 cores with 5,000 connected, and relays about as much. We would next give the tails of lists an alert of their own with no interval, so that only the 36 rows are told of within 3 s.
- **A rotation** still costs an idle member 0.5 to 0.85 ms, of which opening the key is nearly half. The check of a piece's envelope and `direct::wipes` are the next, at about 6% each.
- **In a wave** a member who shares nothing checks each ban's signature alone. Checking a tick's thirty together should halve that. The rest of an idle member's profile is flat.
