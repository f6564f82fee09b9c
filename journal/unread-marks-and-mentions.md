# Unread marks and mentions

**The problem.** A member wants to know which of 1,200 channels have something new, and when someone names them, without
following all 3,000 messages a second.

## Mentions

A message goes to one more address for each member that it mentions, and every client listens at its own. So a mention
arrives as fast as any message, from any channel, and those from while the client was closed are one search. It costs 29
bytes a mention, and shows a relay that a message has one. We saw no alternative worth building.

## Unread marks

Relays with alerts are [no longer polled](an-open-app-on-the-wire.md). What follows still holds for the others.

Both options are in the client, since the first is just following. `cargo test -p moot-lab --test hostile three_silent --
--nocapture` plays the first row: 20 s of chat over 1,200 channels and 45 s of quiet, on a virtual clock, with three of
eight relays hiding everything from the reader. The second row is the same with eight times the messages. Each way marked
exactly the channels that had a message.

| Messages a second | Channels marked | Following them all | **Looking every 10 s** |
| --- | --- | --- | --- |
| 100 | 551 | 2.1 MB | **0.58 MB** |
| 800 | 1,147 | 16.9 MB | **1.19 MB** |

A look asks one relay for the newest 32 events of all the watched channels together, strikes off each channel that shows up,
and asks again for the rest. So a channel costs about one event until it is read, however busy it is, while following costs
its traffic: some 3 MB a second at Tidewater's peak. Each look asks another relay and goes back over the last four, one of
which was honest.

The price is that a mark can be 10 s late, or 40 s if three looks in a row go to liars, and that the question is 30 KB when
all 1,200 channels are read. The event is not opened, so a reaction or a banned account's junk also marks a channel.

Not built: having senders post a "pulse" when a channel has been quiet. A reader's last read may be at any time, so the pulse
would have to repeat for as long as the channel is busy, for every member, whether they care or not.
