# Polling stock relays with NIP-77

**The problem.** A relay without feeds can only push whole events. A reader on eight of them downloaded each message eight times: 6,906
bytes for 50 characters, and about 8,000 since envelopes carry a write key. The target was 4,000 where NIP-77 is offered.

NIP-77 compares two sets of ids. It pushes nothing, so to use it for live chat is to poll.

## The options

| Option | |
| --- | --- |
| One subscription, and seven relays polled every 250 ms, as with feeds | Not built. That is 28 queries a second from every reader, idle or not, to relays that limit rates |
| Four subscriptions, so that one is honest even if three relays lie | Built first. It cost 3,522 bytes in the pool's tests, but **4,100** between real processes, because those tests had no write keys |
| **Three subscriptions, and five relays polled every 2 s, only while chat is busy** | Chosen |

With three liars, one reader in 56 is subscribed to liars alone. If they withhold much, the polls become costly and the relays change places. If
they only delay, or withhold a little, that reader gets those messages at the next poll. The slowest that we measured took 3.1 s.

Polling is hidden inside `stock`. What a poll fetches is passed on as if the subscription had sent it, so the rest of the pool did not change.

## What it costs

Bytes for each message once polling has begun, on eight relays:

| | Messages a second | Down | Up |
| --- | --- | --- | --- |
| Real processes, subscribed to all | 9 | 7,953 | not measured |
| Real processes, polling | 9 | **3,078** | not measured |
| Virtual clock, subscribed to all | 4 | 8,184 | 9 |
| Virtual clock, polling | 4 | 3,213 | 178 |
| | 10 | 3,112 | 59 |
| | 50 | 3,088 | 12 |

The real processes were our relays, behind fronts that hid their feeds. All 1,720 messages were shown. We have not run it against strfry, nor
measured what the polls cost a relay. `cargo test -p folkmoot-pool polling -- --nocapture` prints the other rows.

Two details mattered. These figures are for four subscriptions without write keys, at 4 messages a second, which cost 3,599 bytes:

- The library opens a small comparison with a list of ids, and the relay answers with its whole list: 4,325 bytes down and 845 up. We open with one
  fingerprint, to which a relay that agrees answers with one byte.
- Comparing up to the present makes every message that is still on its way a difference: 4,882 bytes. A poll leaves out the last 2 s.

## Losing nothing

A subscription delivers an envelope whatever its date, but a poll selects by date. Covering the whole 60 s that we allow for wrong clocks in
every poll would have the relay scan each message thirty times. So most polls cover a few seconds, and a *sweep* covers it all every 30 s. The
feed's position advances only with sweeps.

Polls begin only after a filter has been open for 60 s. Any sooner, and a sweep fetches messages from before the reader's backlog.

## A relay that lies

A poll has at most 16 rounds, 30 s, and 256 KB in both directions plus 100 bytes for each envelope that we hold. One that fails, or takes over
8 KB plus the same, ends the polling of that relay for ten minutes on that connection, and another takes its place. At 10 messages a second, seven kinds of failure
and lie each cost between 0.4 and 2.1 MB once. Most of that is listing the gap afterwards, which a relay can also cause by hanging up.

## What it does not do

Quiet chat, under about two messages a second, still comes from every relay. So do the first minute after a change of channels, history,
and the gap after an absence. Those are listed newest first with a limit, and NIP-77 gives ids without their dates.
