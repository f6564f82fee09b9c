# An open app on the wire

**The problem.** At 3 messages a second an idle app moved 227 KB a minute, and its line was never silent for more than 10 s. Opening it after ten
minutes took 11 round trips and 260 KB, though nothing had changed. People open a chat app about ten times for each message that they send, and
most are on phones. The goals were 18 KB a minute, 30 s of silence, and 5 round trips with 30 KB.

All figures below are the simulator's: eight relays, 1,200 channels of which the nth gets an nth of the first's posts, 84 bytes of text, and
30 stored channels. They count frames both ways, before TLS. `hostile::open_app` and `hostile::stored_positions` print and bound them. **No browser
or phone has been measured.** On real relays, `scenarios/bench/idle.toml` fell from 2,773 to 1,028 bytes a second, which is the first minute's
59 KB below. That was one run on a starved machine, and the lab failed it because 6 of 200 members were not caught up in time.

## At rest

### The floor

A reaction, an edit or a banned account's junk must not mark a channel, and a relay cannot tell a reaction from a post. So a mark takes one
envelope, which is 527 bytes with its address, and we pay about 560. If all channels have just been read, 96 are marked in the first minute, 48 in
the fifth and 31 in the twelfth. The floor is then 51, 25 and 16 KB. **No design that opens the post meets 18 KB in the first eight minutes.** A member whose
channels are mostly unread already, or whose page is hidden, pays only for the keepalive.

### Options

| Option | Cost | |
| --- | --- | --- |
| Polling, as before | 19 KB of addresses every 10 s, and twice that for ten minutes after addresses move | Kept for relays without alerts |
| A standing feed of ids | 12 bytes a message from each relay, which is 17 KB a minute here and 17 MB at the peak. An id does not say which channel it is in | Not built |
| A feed that drops each address after one match | A relay indexes 1,200 addresses for each connection: 17 million entries for 14,000 members. Each start uploads 19 KB to each of eight relays. One IP address may have 262,144 values, or 218 members | Not built |
| **An alert on a named set** | A relay keeps one set for all members, and 150 bytes for each. Setting it takes 195 bytes | Chosen |
| Marking without opening | It would meet 18 KB from the first minute, and mark channels for reactions | Rejected |

An alert is in no index. The relay already kept a *past* for each address that anyone asks about, which now has the latest date and offset
there. An alert that is due reads its set's pasts, so an envelope costs the same however many alerts there are.

An alert only says where to look. The look is the old one, with its write keys, its junk budgets and its record for each relay, so what marks
a channel has not changed.

### What each change gained

| Kilobytes a minute | Minute 1 | Minute 4 | Minute 12 | Longest silence |
| --- | --- | --- | --- | --- |
| Before, with a round for deletions every 25 s | 533, with a second address secret still in use | 337, likewise | 87 | 10 s |
| Polling, with one secret and rounds 31 s apart | 176 | 127 | | |
| Alerts on seven relays, and one polled | 67 | 65 | | |
| **Alerts on all** | **59** | **39** | **18** | **31 s** |
| The same while a channel is on screen | 60 | 33 | | |
| The same while the page is hidden | 1 | 1 | | |
| Three relays that give no news | 59 | 38 | | |
| Three that leave alerts unanswered, or refuse them | 94, 106 | 67, 67 | | |
| Three that name every channel | 96 | 127 | | |

A minute holds one beat or two, so single minutes vary. Minutes 10 to 16 average 16 KB. The first row is the old program, with 231 staff.
In 16 minutes two silences were cut short, each by a look at the relays' marks, which does not yet wait for the beat.

- **Deletions.** A round named 30 addresses to eight relays, which is 4 KB. It is now an alert, and takes 0.5 KB. Rounds and keepalives
  used to fall at different times, and a round now brings all the syncs with it.
- **Marks come sooner for a reader and later for an idler:** 3 s and 31 s at most, against 10 s for both. Silence for 30 s allows no less.
- **A hidden page puts its marks off.** Those of four minutes came in 1.2 s when it was shown, for 203 KB. That is 650 bytes a mark, since a look
  at many channels takes several pages. So it saves bytes only if the page is closed first, or the channels are read elsewhere.
- **Marks are stored.** Each start used to fetch an envelope for every unread channel again, which is half a megabyte with 1,000 of them.
  A start with 311 marks now takes 12 KB in all, against 208. The price is that a mark can outlast its post's deletion by a day.

### Wrong guesses

- **That a hidden page should send `Command::Idle(true)`.** An idle follower syncs before it shows each message. At one message a second it
  sent 480 syncs a minute and was sent 960 frames, against a reader's 16 and 496. That command pays only in a ban wave. A hidden page
  unfollows instead, which makes the client idle anyway.
- **That a date would do to arm a channel again.** Dates are believed only up to 15 s ago, so a reaction would be news again and again for
  that long, and junk that is dated ahead for longer. Hence an alert's `from`.
- **That the marks were the whole bill.** In a community of five with 1,200 channels, one minute in ten cost 409 KB. Members of so small a
  community compare the relays themselves, and each comparison names every address to every relay. Above 16 members they leave that to a
  steward who is online. With none online, or on the steward's own device, that cost remains.

## Opening

### The floor

Three round trips connect: TCP, TLS and the WebSocket. One reads the log, and one saves the message. That is five, with 8 KB for the message
and 5 KB for eight proofs that a relay has the rotation.

A start used to list the newest 16 events of each of three ranks, one rank after another, and fetch them though it had them. Then it listed the
removals since the last pack, in case one lay under those. A reconnection does neither, because it has positions.

### Options

| Option | |
| --- | --- |
| Store the pool's `Bookmark` of each stream | It has every filter and gap, which is 60 KB for 231 staff on eight relays. A feed's position also moves only with a match, so the owner's would be months old, and a relay would skip from there each time |
| **Store the offset of each relay's last sync** | One number covers every stream, and has no gaps by construction. Chosen |
| Also send the list of the gap in the first flight | Not built. A calm relay has hours in memory and replays them, so it would save a round trip only at the peak |

### What it gained

| Five minutes away, with 231 staff | Without positions | With |
| --- | --- | --- |
| Nothing has happened | 9 round trips, 112 KB | **5, 24 KB** |
| Three bans | 9, 113 KB | 7, 26 KB |
| Three bans and their rotation | 9, 116 KB | 9, 30 KB |

Both columns have alerts. Without those, the next minute uploaded 400 KB more for the first round of looks. The simulator's relays keep one second in
memory, so bans are listed and then fetched. A new key's pieces took two more round trips on any relay. [Both now take 6](a-return-in-few-round-trips.md).

### What it must not hide

- A position says that all below it is on the disk. So none is stored while an event waits, was dropped, or is void and unstored. The heads are
  stored with it, in case the disk loses some of the log.
- A sync does not wait for the stream of anyone's rotations, which is where a member passes one on. A start used to take long enough to
  hear it anyway. A resumed relay now counts only once it has shown that gap, or after 2 s.
- A relay that resolves the position to another offset is read afresh, and no loss is reported. A crash can do that without losing anything.
- Staff do not resume, since a steward's audit begins from what a start has listed. Moderators on phones still pay the old price. [They do now](a-start-at-full-age.md#former-staff).

The hostile tests restart members without their positions, as before, since that start has more places to hide things in.
With `RESUME=1` they keep them. An earlier build ran 290 of them so, and three failed. Each of those counts the requests or round trips of a fresh start.

## Junk behind a stored position

Anyone can write among rotations, and every relay sends those whole. So a start from a stored position had each relay replay a stranger's junk until the client could pause it: 3.3 MB in `stranger_floods`, against a limit of 1 MB.
That plot stops its returner so soon that she has a position only on a slow machine, and so it passed at first. With 45 s more before she stops, it failed.
The feed now resumes by ids for its first five seconds, and the same run takes 0.58 MB. A rotation that the staff's stream also brings is not fetched again, and an opening has as many round trips as before.

That was not enough. In `banned_floods_refilled` the returner still took 1.2 to 1.5 MB, of which 0.39 were fetches of those ids. **A wrong guess** was that the fetches were too large: one at a time, they came to 0.54 MB.
So a relay that names more than eight missing rotations is now read as if there were no position, which takes only the newest. Four runs then took 0.68 to 0.75 MB.
