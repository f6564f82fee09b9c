# Slow mode on two devices

**The problem.** A member posted from her laptop, and 8 s later from her phone. Both were called saved. A follower was shown the first, a later reader the second, and she saw both.
Each device knew only its own last post. Each reader gave the interval to whichever post it met first, and history comes newest first.

**Readers** now give it to the earliest. The client alone could not do that: it forgets at each start, and by the time that the earlier post comes, the later is stored. So the archive keeps each interval's holder and removes the loser.
Deciding at each query instead would have needed an index on authors, which every post in every channel would pay for. The table costs only posts in slow mode.

"The earliest wins" opens a hole: date each post before the last, and all are announced. So a turn that has changed hands twice is stored in silence.

**Senders.**

| Option | Verdict |
| --- | --- |
| Only tell the author afterwards | Her post is hidden though it was called saved, and 8 s apart is the usual case |
| Look for her posts before sealing | Ends that case, but not a race |
| **Look again before saying "saved"** | Chosen. The loser of a race is still queued, and goes out under the same id in the next turn |

A look names her envelope keys, so it brings only her own messages. If relays hide the earlier post from both looks, the device queues its own again when it next reads that post.
At first it gave it up instead, which lost a message that had been called saved.

**The cost.** Two requests to each relay and two round trips for a post in slow mode, and none for a device that has followed the channel for an interval. A relay can link her envelope keys of one interval, which it could already do by her connection.

A page that ends between the two posts [looks behind its end](bugs/slow-mode-at-a-pages-end.md).

The tests are `hostile::slow_mode`, `e2e::sending::two_devices` and the store's `only_the_earliest_post_of_a_turn`.
