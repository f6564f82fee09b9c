# What a returning member is shown

## The problem

In a community that had had 300 rotations, a follower of 10 channels missed one more. On his return he was shown 2 of 10 missed
messages, and the API said `caughtUp`. With one relay of eight dead he had 6 after 11 minutes. Nobody was hostile.

He queued every address that his channels had ever had, and read 1,000 at a time. Each batch waited 30 s, or ten minutes for a dead relay.
Unread marks had the opposite fault: they looked at only the last eight addresses, and so missed a post from before nine rotations.

## Which addresses to read

| Option | Verdict |
| --- | --- |
| All of them, newest first | It shows the messages at once, but the cost still grows with age, and marks wait for the whole queue |
| By the rotations' dates alone | A moderator who backdates a rotation hides what was said before it |
| A record of when this device saw each address replaced | A new device sees them all at once, so it would ask about 1,200 channels under every one |
| **By dates, unless this device knows better** | Chosen. It already notes events that claim a date at which it was reading the log. A rotation that is new to the run is not believed at all |

My first guess was that dates would be enough. They are not: a date has a margin of ten minutes, and the story makes its 300 rotations in 20 s.
A member who misses 200 also has that many real addresses. So the queue had to be mended too.

- Dates alone make a return cost the same at any age.
- Turns alone end the delay. A turn lasts a round trip, and each address gets a second one once its senders have moved.
- An address that only a dead relay owes waits outside the filter. Otherwise a relay that has been dead for a year costs a year's addresses at each start.
- The mentions' mark needed six relays, so it never moved while three were dead. It now needs only those in reach, since the rest keep marks of their own.

Leaving a rotation's old addresses in the filter could also overfill it, with over 2,048 channels followed. They now take turns as well.

## Unread marks

A look took any envelope for news, and knew only its second. It now opens what it finds.

| Option | Verdict |
| --- | --- |
| A second address for reactions | Relays would learn which envelopes are reactions, and a stock relay cannot leave an address out |
| Pass what is found to the store, and let that count | A later follower in the same home would not be given the post as new |
| **Open it, and report only the channel** | Chosen. It costs the key of each missed epoch in which some channel last spoke |

Dropping the limit of eight addresses would have made a channel that has been quiet for a year cost a year's addresses at each start.
So the client stores how far each relay has shown the channels to be quiet. That also mends a fault that nobody had reported: four answers
used to speak for all eight relays, though a saved post may be on only three.

## Numbers

From `cargo test --workspace --test hostile -- catching_up:: unread:: --nocapture`, from a start until caught up. Each is the same, to the byte, at both ages.

| Return | Rotations before | Requests | Bytes sent | Bytes received |
| --- | --- | --- | --- | --- |
| 10 channels and 22 messages, 8 relays with feeds | 30 and 300 | 165 | 13,078 | 27,629 |
| The same with 3 relays dead all along | 30 and 120 | 108 | 8,383 | 25,565 |
| That on stock relays | 30 and 120 | 101 | 18,443 | 210,907 |
| The first look at 50 quiet channels | 30 and 120 | 127 | 7,525 | 14,400 |

On real processes the follower of the first paragraph has all 10 within a second.

## What still grows with age

- The check for buried removals names each rotation since the last pack, up to 512. The table leaves it out. At 300 it was 41 KB sent and 63 KB received.
- Comparing the relays, which any member may do some seconds after a start, names every address ever. With 11 channels and 300 rotations that was 1 MB sent in two minutes. No message waits for it.
- A page of history names every address that its channel has had.
