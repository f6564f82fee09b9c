# What other people's relays really do

## The problem

The client was run against strfry and nostr-rs-relay, and read beside their sources. Our own stand-ins followed NIP-01 as we read it,
so they had shown none of this.

| Habit | What happened | What the client does now |
| --- | --- | --- |
| nostr-rs-relay sends no `EOSE` for a limit of 0 | Nothing could be sent. It had been [fixed once](driving-the-client.md), and was lost in a rewrite | Each subscription also asks for an impossible id, which is about 100 bytes. `make test` runs that relay |
| A relay gives fewer events than asked | 57 of 180 messages, and exit 0 | See below |
| strfry sends no `Date` | A follower was shown two of six messages | See below |
| strfry refuses a filter for one barred kind | A follower got nothing | Only requests to staff name kind 24747. A relay that refuses a stream is shown as behind |
| strfry refuses a subscription by a notice, after its `EOSE` | The client took it for open | All that opened in the last round trip count as refused. Each new try lists what was missed |
| strfry takes 2,978 addresses in a filter | A follower of 3,000 channels would get none | Filters of 2,048: together in a subscription, and one after another in a list |

The tests are `pool::habits`, `hostile::wrong_clocks` and `e2e::stock`. [The check of new relays](checking-new-relays.md) refuses what cannot be worked round.

## Short pages

Two existing tests gave the cost. One reads a page from relays 400 ms away, and allows 4 s. The other lists a growing burst in one second,
and allows 6.3 MB.

| A short page is the last if | The page | The burst |
| --- | --- | --- |
| The relay has given a longer one, or it has under 5 events | 4.82 s | 9.8 MB, and sends were held |
| The same, but a stated limit is believed under 16 events, and for a page of one second unless its length is a multiple of 10 or 25, or a power of two | 4.02 s | Within the limit |
| The same, and it is believed over 100 too, but for a multiple of 25 or a power of two. **Chosen** | Within the limit | Within the limit |

The wrong guess was that only the longest page so far pays, so that the cost would be slight. But a page of one second is proved whole
only by asking for it again and then in halves, which brings it four times. And a growing burst is the longest page each time.

A relay that states no limit keeps the strict rule. One that states a limit, keeps to a lower one, and has made that an odd number such as
137, counts as a relay that lies: the others make up for it.

## Wrong clocks

A stock relay can be asked only by date. With no `Date` header nothing corrects a sender's clock, so what arrived during an absence may have any date.

| Option | Result |
| --- | --- |
| Find strfry's time by offering ephemeral events until it refuses one | Put off at first: it relies on one program's defaults, and seemed to add round trips to every start. See below |
| Report a gap after every reconnection | Not built. It would nearly always be false, and it shows no message |
| Raise the slack of 60 s everywhere | Not built. Every sync and poll would pay, on relays that do tell the time too |
| List the absence with no latest date, and from 15 minutes before the last 100 to 200 envelopes | Chosen: six of six. It costs each such relay those envelopes again at a reconnection, and other relays nothing |

That left a clock over 15 minutes slow, as a wrong time zone makes it. So the first option was built after all, as `net/clock_gauge.rs`. It adds no round trip for a good clock: one offer goes out beside the first sync, and strfry takes it from 60 s slow to 900 s fast.
Only a refusal starts the bisection, which takes 14 offers for an hour and at most 42. Half of the relays must agree, as with `Date`. If an operator has changed the 60 s, the result is off by as much, but is still a date that the relay takes.
It was tested on the simulated relay, with the refusal's words from other projects' reports, and not on a real strfry.

Setting the clock by other members' dates was rejected: one moderator could then date an event a year ahead, and have every relay refuse everyone.

That left relays that take old ephemeral events. But NIP-40 has a relay refuse an event that has expired, which depends on its clock just as well, and is a standard. So the offer now also expires in 61 s.
nostr-rs-relay answers an ephemeral event only to refuse it, so after one unanswered offer the rest are of the stored kind. The test is `or_by_the_events_that_they_call_expired`, on a simulated relay with that program's words and habits, taken from its source.
A browser now asks its site's host for the time whenever a relay gives no document. Before, it did so only beside a document that it could read.

### What is left

A native client whose clock is over 15 minutes slow, on relays that send no `Date` and take any age and expiry. A follower who was away can miss its post. No client can prevent that:

- **The sender** gets the same bytes as one with a good clock in a community that has been quiet since. If it has seen later dates, those are the same as from a member or moderator with a fast clock, who must not be able to set everyone's.
- **The follower** can ask such a relay only by date, and the post may have any. So it would have to list the whole channel at each return, and compare that with a stored list of all that it held before. Catching up must cost what was missed, whatever the community's age.
  Reporting a gap instead would mean one at every reconnection.

`where_relays_take_any_date` asserts what happens.

**An independent check** by a model that wrote none of this accepts the limit for its worst case: a sender who is alone, on relays without NIP-77. Nothing that reaches her depends on the true time, and the follower's only question is by date.
Two narrower cases are not impossible, only not built:

- On a relay with NIP-77, a follower who stored every id could compare the whole channel for little more traffic than what it missed. The work at both ends would still grow with the channel.
- While the owner is online, her signed answer to a fresh number would tell the time, and she is trusted already. The objection to a moderator's dates does not apply to her.
