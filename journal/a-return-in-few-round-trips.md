# A return in few round trips

**The question.** In [Old Harbour](old-harbour.md), a return took about 30 round trips in a row, and its floor is 5. How many can go, if a lying relay must cost no more than before,
and nothing may be sent under a stale key?

**The answer.** After 40 missed epochs, a message is saved in 8 round trips, of which 3 connect and 1 saves it. One relay, the *lead*, sends a first page whole, while the others list ids as before.
What must be known before a send has not changed.

## The options

| Option | Verdict |
| --- | --- |
| Begin fetches with more than 4 ids | Not built. A list and then a fetch would remain at every step, and the small start is what bounds the cost of junk |
| Have every relay send whole envelopes | Not built. Eight copies of a day's events are over 1 MB |
| One relay sends whole, and the others list | **Chosen** |
| Resume the feed of key pieces at a stored position | Tried earlier: 7 round trips after one rotation. Anyone can write there, so a returner would download all the junk of her absence. Dropped |
| Ask one relay for the newest two pieces on her path, up to 12 KB each | **Chosen.** Junk can waste 24 KB, and she then fetches by name as before |
| Hold back chat and marks until she may send | Not built. Marks became cheap at the same time |

The others' lists are still read, so a lead can hide nothing. The ids at their tops count as asked of the lead. They are fetched elsewhere if its page ends without them, or if it makes no progress for
the usual patience. A relay that has stalled is not made a lead again on that connection, and nothing is expected of one that has only connected.

Smaller changes removed the other steps. A feed's first list goes with its `OPEN`, so a relay must take up a connection's records in order. Urgent lists borrow the places of idle priorities.
The search for older rotations, the questions about a checkpoint and the lists of former staff each go out at once. Key pieces are looked up ahead through cohorts that she already holds.

## Figures

Round trips until a message is saved, in the simulator, with eight relays. `hostile::stored_positions` and `hostile::a_day_away` bound them.

| Meanwhile | Before | Now |
| --- | --- | --- |
| Nothing | 5 | 5 |
| Three bans | 7 | 6 |
| Three bans and their rotation | 9 | 6, and 30 KB |
| The same, with no stored positions | 9 | 7 |
| 40 epochs | Not counted | 8, and 282 KB |
| The same, if the first two relays send nothing whole | | 10 |
| The same, if they never answer | | 10 |

The sixth is a list of what these relays no longer have in memory. Sending that list on a guess would cost bytes at every opening.

On real relays, in a copy of Old Harbour with a fortieth of its age and 90 members. Each is one run without LTO, on a shared machine, and the later one had twice the load.

| | Before | Now |
| --- | --- | --- |
| A return: half, 90% and 99% | 3.6, 5.1 and 6.2 s | 2.0, 3.3 and 4.1 s |
| Its bytes, at the 99% | 498 KB | 346 KB |
| A join: half and 99% | 7.7 and 9.3 s | 3.9 and 6.1 s |
| A page on a phone | 2.4 s | 1.2 to 1.4 s |

The changes were not measured one by one. In the later run both stewards stood still for 11 s, just after they were asked for a checkpoint. The suspect is that an offer is built on the client's own thread.
That was not confirmed.

## Wrong turns

- **Silent leads first cost 61 round trips.** The same relay was chosen again for each search, and ids that were given up were asked for one after another.
- With the first lists sent early, a returner could take the rotations for read before every relay had been asked. `hostile::crafty_staff` caught it.
- A lead that never answered delayed a first message by a quarter of a second, until nothing was expected of an unheard relay.
- An early list was first marked by the largest offset. A relay that claimed that offset was asked 1,998 times in a minute, which a test of the pool caught.
- A new device led the search for loose events four times during a wave of bans, and got mostly what it had. That is now done once in a run.

## Verifying

A newcomer's verifying kept its pace however full the relays' lines were. Now a search whose bytes come at under half the best recent speed is followed by a rest 31 times as long.
That is tested on the arithmetic only.

## The cost of a start

`a_start_costs_no_more_with_age` read 180 pages when young and 384 at ten times the age. Taking in each new rotation counted the whole span of its address again, which grew from 8 pages to 78.
A rotation that only extends the span is now appended. It reads 157 pages and 288, and the test's limit is twice again. What else grows was not traced.

## Left

- A page of old messages still needs 13 KB of pieces for each epoch whose key the reader lacks. Only keys by the day would mend that, and they need a change of format.
- A page that is asked for while a relay has just fallen silent, but still looks connected, waits 8 s for it.
