# A hostile review of the client

A second independent review read what [the first](hostile-review-of-the-protocol.md) had not: `client/src/net`, catch-up, the
audit, following and history. It read them as a lying relay, and as plain bad luck. Each fixed finding was first shown by a
failing test, most of them in `crates/lab/tests/hostile/relays.rs`:

    cargo test -p moot-lab --test hostile
    FUZZ_SEEDS=1000 cargo test -p moot-lab --test hostile fuzz

**The lab's liars only ever spoiled their own answers.** But a relay sees every address, so it can also *publish* there on
the honest relays. The worst findings came from that.

## Fixed

### Critical: one relay could keep a sender on an old key, and hide messages for good

A relay that announced 32 useless events lost its credit, and its announcements were then ignored. That was meant for relays
that replay. But honest relays announce whatever anyone publishes. The liar put 100 events with a tag of three items on the
other seven: they listed them, the client could not parse them, and all seven lost their credit. As primary, the liar then
withheld a rotation. Worse, each acknowledgement from an honest relay still counted as "it has announced all that it holds",
so a sender never even probed. It was still sealing under the old key ten seconds later, with seven of eight relays honest.

| Option | Why not |
| --- | --- |
| Parse any tags | Old dates, oversize events and deletions discredit a relay just as well |
| Charge only for what breaks the filter that we sent | The same: an event that is deleted before it is fetched breaks nothing |
| No credit at all | A relay that replays would have every reader download its whole store |
| **Doubt a relay only while most are in credit, and treat what was ignored as a gap** | Chosen: being doubted costs time, and never an event |

None of the others was built. The gap is searched after 4 s, and until then the relay's acknowledgements vouch for nothing.
The price is one listing of recent ids every 4 s from a relay that deserves the doubt. These scenarios pass with and without
this review's changes. Each is one run of a debug build on a very busy machine, so the times say little:

| `scenarios/faults/` | Worst reader's download amplification, before and after | p99 send-to-read in ms, before and after |
| --- | --- | --- |
| `relays-delay-and-replay` | 1.27, **3.09** | 40, 56 |
| `relays-come-back-empty` | 22.0, 28.8 | 28, 83 |
| `strict-relays` | 1.45, 1.47 | 2,048, 2,048 |

The first is more than the listings explain. The guess, not checked, is that the search's 15 s of slack fetches messages from
before a channel was followed.

### High

| Who | What happened | Fix |
| --- | --- | --- |
| Bad luck | A connection lost while fetching a backlog was made up for only at the *current* addresses. Messages from before the last move were never shown, and `Following` was reported | A gap remembers the addresses that it covers |
| Bad luck | The same for a relay that returned more than 30 s after a move | The same |
| Anyone who knows an address | A page of unreadable events had no date to go on from, so on relays without `have` no history before it could be reached | The date is read even if the rest cannot be |
| One relay | If no other sent a `Date` header, it set the client's clock. Messages dated an hour back were saved and reached no follower | Half the relays must disagree with our clock, or the community's smaller quorum |
| One relay | It said "there is more" for ever, so no channel had a start | A minority is believed only after a page with a genuine message, and otherwise counts as unanswered |

### Medium

| Who | What happened | Fix |
| --- | --- | --- |
| One relay | With no majority to wait from, it kept a search going for ever | 60 s after the first answer at most |
| One relay | It sent a copy with a bad signature first. That has the same id, so a refill skipped the good one | Copies are authenticated before they are remembered |
| One relay | It answered a page of 500 with 3,000 events, and the steward kept and published them all | No more than were asked for |
| One relay | It chose the lane by naming any subscription, and so had a banned account's post passed on as history | Only open questions are answered |
| One relay | It announced first and stalled the fetch. An honest relay's later announcement woke nothing | It does |
| Two relays | Announcing what only an absent relay held grew a list: 6.8 MB in 1,000 frames | A set |
| One relay | Stalling and then refusing fetches queued each id twice: 3.3 MB in ten minutes | Once |
| Bad luck | A search for mentions that no relay answered counted as done, and they were never asked for again | It is repeated until a quorum answers |

### Low

- A steward that got a ban together with its rotation never saw it pending, took the next removal for a lone one, and rotated
  after 15 s instead of 40. Seed 646 of the simulator found it, beyond the 300 that the tests run.
- Following or leaving a channel while its backlog was being fetched left that search uncollected, and a change of relays
  lost the backlog. Found by reading, and gone with the first fix under High. Neither has a test.

### Left open by the first review

| Finding | Shown | Fix |
| --- | --- | --- |
| An admin who appoints faster than a round trip restarts a returner's vetting | The owner had not signed after 10 s, at 100 ms | Rounds after the first run to their end, and there are as many as benches |
| An account whose admission is voided reads on | As described there | Stewards rotate when the audience holds such an account |
| Requests for keys have no limit | 500 deliveries in 10 s | A burst of 60, then one a second for each member, and fewer for long lists |
| One invite can fill the desk | 20,000 requests kept a newcomer on another invite out | No invite takes more room than it leaves |
| A steward signs others' parcels when it changes their date | On a relay that refuses old dates | Only those that staff published |

A plain cap on restarts would not have done for the first: the admin could use them up before any round had ended. Each
*finished* round settles one more bench, since only seniors seat and unseat it.

## Open

This is how things stood then. The [known issues](../README.md#known-issues) are the bugs that are open now, and the [threat model](../docs/security/threat-model.md) has the limits that remain.

All were found by reading, and are in the [threat model](../docs/security/threat-model.md#relays).

| Severity | Finding | Why it stays |
| --- | --- | --- |
| Medium | A relay that announces and serves junk of its own has honest primaries blamed, and so can become primary. Several can pose as late, which raises the primary's grace to 1 s and the wait for a stalled fetch to 2 s. (At the time of the review those were 4 s and 8 s, which could have passed the promised 10 s. They were cut, and an acknowledgement now vouches for that much less) | `net` cannot tell junk from a message, and the long waits are what gets it through overload |
| Medium | One relay that drips results makes each search, so each page of history, take 30 s to *end*. The messages come at once | It looks like the only holder on a slow line |
| Medium | A relay that by turns passes and fails the audit is refilled again and again, and others wait their turn | It looks like a relay that keeps losing its disk |
| Low | If only a minority holds older history, and a whole page of it is junk or locked, paging stops there, with those relays reported as unanswered | The price of the fix above |
| Low | A flood of envelopes under unknown keys can push out a message whose rotation has not arrived yet, with no `Gap`. History has it | It takes 4,096 of them in that moment |
| Low | A refill is reported done even if its sources failed, and one with no majority of honest sources may never end | The next audit checks the log, though not the chat |

## What held

- **The fuzzer found nothing in 1,000 seeds.** It drops, repeats, renames, corrupts and re-wraps frames, with the edges of 64
  bits as dates, limits, subscription ids and `Date` headers, against a steward and a member in a build that checks for
  overflow. They must not panic or spin, and must talk to each other once the relays are honest again.
- Its check for spinning was first wrong, on 7 seeds: it failed a client that had last been told the time a tick before. It
  now gives the client the time, as a driver would, and fails if the client still asks for a moment that has passed.
- The first review's replaced test of pushed events is as strict as it says. Without the fix it fails with 1,255,102 bytes
  against 25,630.
- Publications, the queue of graced announcements and each relay's share of wants are bounded. Reading found no way to skip
  an event at the edge of a page.
