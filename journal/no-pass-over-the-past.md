# A rotation, a rest and a page without going through the past

**The problem.** With 40,000 members and 10,000 epochs or more, a rotation took `moot app` 110 to 200 ms, because it described and sorted every member again. At rest it went through the whole log each second, for the member's void actions.
At 40,000 epochs a page spent 300 ms on addresses, and a rotation cost staff 220 ms more. Those are earlier measurements of release builds. A fold that is read from disk on demand gains nothing while any of this loads all of it.

**The floor.** Folding and opening a rotation take 53 and 129 µs. A rest needs no look at the fold, and a page only the addresses that were in use at its dates.

## The design

| Kept | Where | Brought up to date by |
| --- | --- | --- |
| The void events, and each scope's rotations | The fold | Each insertion |
| The sorted members | `Roster` | The accounts named since its `Moment`, the difference of two member sets, and the stored names that have changed |
| Each address's span, the epochs without a text key, and the keys that no link reaches | The keyring's `Survey` | The rotations whose place, verdict or key is new |

A question to the keyring first takes in whatever its survey lacks. So a survey that is behind or missing costs time, and never gives another answer.

## What each change gained

`hostile::ageing` counts look-ups in the fold, at 128 and at 1,280 epochs. Each figure is the young and then the old. The count came with the surveys, so there is none from before them.

| | A rotation, a member | A rotation, the owner | The next minute, the owner | A page |
| --- | --- | --- | --- | --- |
| Surveys, and the index of void events | 771, 4,227 | 1,248, 4,704 | 1,586, 5,042 | 25, 43 |
| Comparisons count rotations back from the newest | 392, 392 | 869, 869 | 1,586, 5,042 | |
| Tallies do the same | 392, 392 | 869, 869 | 1,205, 1,205 | 25, 43 |

The processor time of a member's `moot app`, with 40,000 members, 1,200 channels, 20,000 events and 4,000 epochs. These are debug builds, run side by side on a busy machine, in three and then two rounds of ten rotations.
Each of those rotations was asked for, so it also moved every channel. The program before these changes was not measured this way.

| | At rest, ms a second | A rotation, ms beyond that |
| --- | --- | --- |
| The roster and the void actions | 7, 7, 8; 6.5, 6.5 | 38, 43, 39; 26, 24 |
| And surveys | 5, 5, 5.5 | 30, 34, 33 |
| And comparisons | 4.5, 4.5 | 22, 17 |

**The goal of 1 ms is missed.** The profile is flat, and led by decryption and by look-ups of channels. That fits the app's layout, which opens every channel's texts again at each revision. It grows with the channels, and not with age.
`ChannelList` now keeps the public channels until an edit comes. **What that gains has not been measured.** The app still copies and compares the whole layout, and any edit has it read again.

## Wrong guesses

- **A count and the last id identify a moment.** Two folds of the same events can place them in different orders, with the same one last. A moment has a checksum of the order instead.
- **The app hears of each new name as a post.** A reaction carries a name too, and the old roster took that in only because it read everything again. The archive now numbers its changes.
- **The keyring had the only passes in a rotation.** The count showed one more for every member, in the comparison of relays, and one in tallies. Counting allocations would have seen neither grow.

## What still grew

[A later page](a-start-at-full-age.md) has what became of these.

- A page names every address that its channel has had, in three searches: 48 bytes to each relay for every 64 epochs. At 40,000 epochs on eight relays that is 250 KB. The test allows exactly that.
  Asking at the newest addresses first was not built. The tallies' searches cannot go by dates, since a tally may be under any address whatever it covers. Nor can any search with a small quorum, where senders behind a partition stay at an old address.
- The start of the app lists all members, since the roster is not stored.
- A comparison of all history names every span. In half an hour at rest a member sent 71 KB at 128 epochs, and 163 KB at 1,280. The test does not cover that.
- While a counting epoch cannot be opened, a page goes through all rotations to date it. With a void rotation, so do `stranded_epochs` and `keepers::kept`.
- One event that claims a date far ahead makes `events_since` go through all that was placed after it.
- A text with an `@` lists every present and former member.
