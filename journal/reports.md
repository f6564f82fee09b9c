# Reports

**The problem.** A threatening direct message offered "Copy text". A member could tell the staff only by a screenshot, which proves nothing, and the banned saw no reason and could write to nobody.
There is no server to hold a queue. [The reference](../docs/reference/reports.md) says what was built, and this says why. The other options were weighed on paper, and not built.

## Where the queue lives

| Option | Verdict |
| --- | --- |
| A private channel of the staff | Pages, tallies and gaps for free. But members cannot write there, its roster must follow every grant, and a steward would have to repost each report |
| Decisions and notes as [extensions](one-switch-of-format.md) | Order and undo for free. But every member would download them for ever, and see that somebody was reported |
| Requests to the stewards | They have the right key. But a flood of reports would bury joins, every start of any staff would download them, and a move copies only waiting joins |
| Direct messages to each of the staff | 231 envelopes a report at Tidewater, and nothing for those appointed later |
| **Signed entries, sealed to the request key, at an address of their own** | Chosen. That key already follows grants, demotions and successions. No format changes, and no owner is asked |

Entries carry the address at which copiers already look for withdrawals, so no comparison's filter grew. Notes go with the log's archive, since they must not expire with chat.

**A report on one of the staff** is the same entry, sealed once to each senior's own key. A key for each rank would let later seniors read it, and would need a renewal for each rank at every demotion.

**Hearing of a report.** A stream would cost every moderator a subscription on each relay, and polling costs an idle one traffic. Staff listen for requests anyway, so the reporter knocks there.

## Proof

A message is signed inside its ciphertext, so the proof is its plaintext and signature. Handing over the envelope and its key would have opened a whole private channel or conversation.

Devices do not store signatures. Keeping them would add about 150 bytes to every stored message, and the text of every deleted one, for the few that are reported. So the reporter fetches the envelope again.
The price is that an altered client can delete its envelope from the relays first. That report goes as unproven: refusing it would have made such a sender unreportable.

## Floods

A filter cannot leave an author out, and anyone can write at an address. So each member signs with a key that only she and the reader can derive, and a reader who meets junk asks for those keys.

| Deriving that key from | Why not |
| --- | --- |
| The control key, as for attestations | Any member could see who has reported something |
| The first request key, which never changes | Former staff could |
| The staff's key, for a report on one of them | Its subject could |

A quota for each day was dropped, since dates are their author's to choose. A cap on what a device holds of one author needs no date.
Ordering by the number of reporters would have handed the top of the queue to a raid, so reporters take turns.

## What went wrong

- **The ring named the reporter.** Any member can watch the staff's bell, and a ring was signed with a key that the control key ties to its member. It now has a throwaway key, for applicants too.
- **The banned could not read the reason,** though it is sealed under a key that they may have. A device that had slept through rotations never opened that epoch, since the banned open none unasked.
- **The verdict on channels was too strict here.** It takes a replaced store for a silent one until a tally accounts for it, and entries have no tallies. Of three relays, one that had been refilled and one that was down kept the queue incomplete for good. It now goes by the rule for what every refill copies, and takes only losses from the full verdict.
- **Reporting and then leaving lost the report.** It counted only if it was dated before a kick or a ban, and a leave is neither.
- **An accepted loss was not noticed.** The fold's news has ended by the time the last parts take their turns.
- A report that claimed to be for one reader, and was sealed to all, would have been dismissed for that reader alone. It is junk now.
- A checkpoint has only stand-ins for admissions and bans, so a queue that is read from one could pass over entries and call itself whole. Reading it waits for the whole log. Reporting does not.

## What is left

- Seniors who are appointed later, and an heir who was not one, do not read earlier reports on staff. Those who can could seal them again.
- The address of the notes on a member never changes, or a lookup would name one for each demotion there has been. So former staff can tell when a note is written, and by whom.
- A reported file is gone once its author deletes it from the servers.
- An appeal rings nobody, since the banned have no write key that may ring.
- Each answer sorts all the cases that the device holds. That takes about half a second [with 10,000 waiting](../docs/performance.md#reports).
- No report has been timed over a slow link, or on relays that hold an old community.
