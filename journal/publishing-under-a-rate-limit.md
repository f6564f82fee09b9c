# Publishing under a rate limit

**The problem.** Public relays limit events, not bytes, and 60 a minute is a known default. A steward signed one event for each ban and
one for each newcomer's keys, so a small raid queued minutes of work ahead of the rotation that would end it. In
`scenarios/overload/gatecrash.toml` (900 raiders, 15 events a second) the first design took 95 s to lock a raider out.

Priorities alone did not mend that. `tests/hostile/rate_limits.rs` has one steward admit 100 accounts in 15 s, ban them in 45 s and
speak every 3.3 s, on a virtual clock and one event a second with a burst of 30. With the pool's priorities and no batches, joins took 37 s,
and when the test ended 70 s after the last ban, only 19 bans had reached a member and some of the steward's messages had not.

## What we chose

Removals, admissions, current keys and earlier keys each go in batches: the first at once, and then one a second (1.5 s for admissions, as
before), or one in 5 s for a minute after most relays have refused something. The same test then gives joins in 1.5 s, lockout in 38 s,
and every message in the tick after it was sent. The hundred bans take 13 events.

| Choice | Why |
| --- | --- |
| Remember a refusal for a minute | Reasoned, not measured: going fast again at once would spend the burst as soon as it built up, and leave none for chat or a rotation |
| 30 members to a delivery, each sealed apart and labelled | A recipient opens one, and does not try all 30. The threat model says what a relay learns |
| Earlier keys in envelopes of their own, as history | The current key is 150 bytes a member, and is all that a newcomer needs to take part |
| No new batch of keys until most relays have answered for the last | Those who wait ask again. Requests merge in the steward's list, but envelopes would pile up in the queue ahead of admissions |
| Removals wait only while nothing else is queued behind them | The order of commands is kept, and a demotion never waits for a batch |

It costs something. A second ban within a second of the first silences its target up to a second later, or five while throttled.

## What else queued in the wrong place

- Cohorts dealt ahead had a rotation's priority. They are now history until a rotation builds on them.
- Any member could ask for hundreds of old events, which went ahead of the steward's own chat. They are now history too.
- A rotation was offered before its own unsaved past. The past now goes first.
- A refused presence was never offered again, so the other stewards took a throttled one for gone within 12 s.
- An unsaved event got a new envelope after 20 s, and copies, packs and pieces were thrown away and made again, even if the relays were
  only slow. A batch that takes longer than its deadline would then never finish. They now wait while enough relays may still take them.

## Leaving and coming back

An account that the current epoch left out needs a new epoch when it returns. Eight accounts took turns at that, and forced 100 epochs in
five minutes. We could have delayed the rotation, but then a member would be in and unable to read or send. So the admission waits
instead: after one such return, the rest are admitted together 38 s later. `tests/hostile/churn.rs` allows ten epochs.

## What `gatecrash` then showed

Each row is one run on eight cores.

| | Lockout | p99 | Joins, p99 | Idle member | Newcomer's download, p99 |
| --- | --- | --- | --- | --- | --- |
| First design | 94.7 s | 13.1 s | 12.5 s | 61 KB/s | 5.8 MB |
| The pool, before batches | 42.2 s | 8.8 s | 28.7 s | 26 KB/s | 17 MB |
| With batches, and other mends to the pool | 41.1 s | 459 ms | 9.4 s | 7.2 KB/s | 9.5 MB |

`trickle.toml` (400 members, a raid of 100, one event a second) had lockout in 38.1 s, a p99 of 105 ms and joins in 1.0 s.

The bytes that remained had nothing to do with rates. Counting them by stream in smaller runs found four causes, all from banned accounts
that keep publishing control events:

- A newcomer's search for loose events took anyone's, newest first, and went on after the flood was noticed. It now starts again for the staff's alone.
- Junk with no past kept a newcomer's gap open, and each of up to eight more passes fetched the same real events again. In a flood only staff's events now keep it open.
- Noticing a flood made every member fetch each rank's newest events again, 209 KB. That now happens only if the fold has dropped something.
- The feed of rotations paused after 16 KB of junk from a relay, yet took about 75 KB from each. It seems to have reopened as soon as it had a few bytes to spare,
  and got the backlog. A pause of that feed is now charged for it in advance. Charging every feed so failed the pool's test that new chat does not wait behind old junk.

In `tests/hostile/banned_raiders.rs` a newcomer to a community with no packs could not even tell that there was a flood, and was still catching up
after 1.8 MB. Counting the events that wait under unknown signers brought that to 360 KB.

## Not done

Key pieces are still one event each, so a large community's rotation takes about a second a piece on such relays once the burst is spent.
