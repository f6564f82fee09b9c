# Unread marks for a screen

**The problem.** A mark takes [one envelope](an-open-app-on-the-wire.md#the-floor), and the app looked for the mark of every channel. So marks cost members × channels: 12 million envelopes as Tidewater's peak began,
and more than the lines of [Old Harbour](old-harbour.md#what-fills-the-lines) carry. The lab had been given an easier start, `start_unread`, to get round that.

**The decision.** A page says which marks it can show, and only those are proven. What marks a channel has not changed. `start_unread` is gone.

## Options

| Option | Bytes for a member, with 1,200 busy channels | |
| --- | --- | --- |
| Prove every mark, as before | 670 KB at the floor, and 2.2 MB as measured in Old Harbour | Kept for a connection that never says what it shows |
| Believe the news of enough relays | About 16 KB of news, by the sum | Not built. A relay cannot tell a post from a reaction. If only posts rang an address it could, which tells relays more, and a blocked, filtered or deleted post would still mark |
| One envelope from one relay, never several | 670 KB at best | It still grows with the channels. The small part that was cheap is below |
| **Prove what is on screen** | **25 KB for 44 rows, and nothing once they are marked** | Chosen |

A screen needs more than its rows: a dot for the community, one for each collapsed category, and the next unread channel in each direction. Each of those is **the first unread channel of a list**,
so the call `watchUnread` has only rows and lists, and the app knows nothing of categories or muting. We had planned "any of a list" for the dots. The first costs a few marks more, and needs no second rule.

- A list is asked about 4 channels at a time, then 16, then 64. Each mark cuts it short.
- Only its first 32 are watched until a relay has had nothing for them. Otherwise each change of channel would have eight relays name a thousand busy ones, 2 KB each.
- What each relay has shown is now kept for each channel, and not only for those of the last answer. Rows with many reactions then take 0.6 KB when they come back on screen, and 923 KB without it.
- Eight or more new rows are set in an alert first, so the quiet ones need no question.

## What it gained

In the simulator (`hostile::unread_on_screen`), with eight relays, 44 rows and one list of all. Bytes are frames both ways.

| | 120 busy channels | 1,200 |
| --- | --- | --- |
| A peak begins, with all read | 25.0 KB | 44.5 KB, for 49 marks |
| It goes on | 0 | 0 |
| A scroll to 44 other rows | 24.2 KB | 25.5 KB |
| A return with no stored marks | 24.2 KB | 25.6 KB |

The 19 KB more in the first row are news: each relay names, once, what spoke before the first mark was found. As a bitmap it would be 1.2 KB, but one piece of news would then take 150 bytes and not 2.

On real relays, with Old Harbour's channels, lines, liars and 100 messages a second for 70 s, among 300 connected and 40 who return. The past was a hundredth. One run each, side by side on a busy machine, in release builds without LTO, so only the bytes count.

| | 8d443864 | 76e31b05 |
| --- | --- | --- |
| An idle member, bytes a second | 8,199 | 352 |
| A return, 99th percentile | 887 KB | 269 KB |

**The question for a machine of 32 cores** was whether the start with all read is still a burden, and whether marks still fill Old Harbour's lines. These are single runs of 76e31b05 on one EPYC machine, without LTO or huge pages.

| Load | Outcome |
| --- | --- |
| Old Harbour's first 70 s with 4,000 connected and all read, 600 returns in 20 s, and a hundredth of the past | Every promise kept, on 12.6 cores and 13 GB. An idle member took 732 bytes a second, so the 3,000 took 18 of the 700 Mbit/s. Send to read: 162 ms, and 573 at the 99th percentile. The whole scenario had had 0.3 to 0.6 s at the median before its crowd |
| Tidewater's first 30 s, with all read | **It still filled the machine, and broke `adoption` and `delivery`.** Memory grew from 20 to 34 GB. 2,487 members were not caught up at the start |
| The same on 8d443864 with `start_unread` | It filled the machine too, and grew from 18 to 31 GB. It was stopped at 30 s. The host withheld 2 to 11 cores |

So the start with all read now costs about what the easier one did, and the peak's collapse had other causes. **Our guess that marks were the 400 MB a second was wrong:** it grew as fast with none to find.

## What each other change gained

| Change | Gain |
| --- | --- |
| The watched channels are sorted lists, gone through once. They were maps, searched for each channel, relay and step | A start with all read, and the first 10 s of chat: 23 ms of processor a member, then 9, which is 25% and 14% of all that members did. One profile each of 1,000 members on a busy machine. That cost is the likely reason why members were late in the run above, which was not repeated |
| Old address secrets are first asked whether they have anything, without their write keys | An empty channel that was never read costs 16 bytes a secret and relay, and not 3 KB. 1,024 more epochs add 768 bytes on three relays, against 205 KB without it |
| The app reads all marks once, and then only those that a post, a reading or the log has touched | Reading them was 0.55 cores and 10 GB of allocations a minute in `audience-5000`. In the profile of 1,000 members it is 0.1 of 92 s, with no ban wave |
| A relay goes through an alert's armed places, and not its whole set | Not timed |
| Alerts are disarmed for what is no longer watched, and set again up to 2 s after a rotation, at a time of each member's own | Not timed |
| A question about few channels asks for the latest envelope, or for 8, and not for 32 | The first minute of an idle app that watches all fell from 59 to 53 KB, together with the alert for new rows |

## What it costs

- Rows that are scrolled to get their marks 120 ms and two round trips later, and a relay learns which they are.
- "Mark all as read" marks every channel, since the page no longer knows which are unread.
- The switcher ranks only the known marks higher.
- A program that never calls `watchUnread` gets its first marks 3 s after a start, and costs what it did. So does `moot app` with no connection.
- In a community with nothing unread, all channels are still watched. That is one alert on each relay, and about 160 KB of memory with 1,200: the addresses, and what each relay has shown. Both stay afterwards. The lab's members also hold the stored record, of 58 KB.

## What still grows

- **Channels that are empty and were never read.** At three years each costs 10 KB for each relay, once, if it is on screen or lies before the first unread one of a list. With 1,200 such and nothing unread, that is still 12 MB a relay by the sum.
- **Reactions** in a watched channel with no post are downloaded from every relay. 132 of them in 44 rows took 950 KB, once.

## A test that depends on luck

Six of `hostile::open_app` failed when the delay after a rotation was drawn from the client's random numbers. That moved a member's comparison of the relays, which names every address and takes 157 KB,
into the minutes that they measure. The delay now comes from the member's key. The comparison remains, and those limits do not cover it.
