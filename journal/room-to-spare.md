# Room to spare

**The problem.** Tidewater passed on 32 Xeon cores and broke its deadlines on 32 slower ones, where the same work takes an eighth more. It needed 26 of the Xeon's
cores at the end of the wave, so on the other machine a burst had nowhere to go. The profile by function was flat.

**How we looked.** By source line, through the inlining, and the kernel by system call. Nearly every hot line was the first touch of some memory: 13,000 clients
take turns, and each wakes with nothing in the processor's cache. So the cost is the number of wake-ups times the lines that each touches.

The trials are a 65-s cut with 13,000 connected, on the Xeon, from 18 to 58 s. **The same build varies by up to two cores** with the host's other tenants, so only the first step
and the total stand clear of the noise.

| Step | Writes a second | Cores busy | p99 |
| --- | --- | --- | --- |
| As it was (9a64079), twice | 175,000 | 25.9, 25.8 | 61, 51 ms |
| One parse of an envelope for all who share; one word of wake-up bits; one read for all that is waiting | 177,000 | 23.7 | 53 ms |
| Bans linger for 500 ms in a wave, and acknowledgements wait for ids, twice | 154,000 | 23.4, 22.3 | 48, 41 ms |
| No wake-up for a timer that has moved, or for a relay that only replays | 164,000 | 24.6 | 51 ms |
| … with whole-program optimisation, which takes four minutes to build. Not kept | 154,000 | 24.1 | not read |

The whole scenario then took 20.2 cores on average where it had taken 22.8, and its p99 was 38 ms where it had been 47 (f1efbdc). A second run took 21.3 and had 62 ms (e953136), so the gain
in cores is about a tenth, and none is shown in the p99.

## What changed, and what it costs

- **Sharing reaches further.** Members of one process already checked a signature once between them. They now also hash and decode an envelope once, if each was sent
  the very same bytes. This is the lab's gain alone, and the members who are judged share nothing.
- **Bans linger longer in a wave.** The p99 from a ban to an idle member's fold went from 0.33 to 0.51 s, and adoption's from 0.30 to 0.49 s, against limits of 1 s. Nobody
  sees the difference: any message written to the connection takes the waiting bans along, ahead of it.
- **Four of the eight acknowledgements wait** for the next frame of ids, in busy chat. The other four are enough to save a message. Two liars among those can now
  delay the mark "saved", but not the message, by a second. Staff need a majority, so all their relays answer at once.
- **First probes are spread out.** Members who had connected together went on probing together, 5,000 times a second for a third of the time, instead of 2,000 throughout.

An independent review of these changes found that closing a subscription could strand the events that lingered in it. That is mended, and has a test.

## What is left when the cores run out

| Held to | Scenario | Commit | Outcome |
| --- | --- | --- | --- |
| 20 cores | The cut, before and after | | Deadlines broken both times |
| 22 | The cut, twice | | Deadlines broken once. The next build kept them, with a p99 of 1.5 s |
| 23 | A 100-s cut with 12,000 | c693a0b | Every promise kept; p99 1.4 s |
| 24 | The same, with a third of the cores taken away for 20 s | c693a0b | Adoption broken. It had all but caught up 55 s later |
| 24 | The whole | c693a0b | Well until the returners at 210 s, and behind for good from then. The wave's end needs 23.5 |
| 27 | The whole | e953136 | Every promise kept; p99 483 ms |

A simulated member who is seconds behind does cost more, up to twice as much, and we now know why. It no longer wants the same messages as its neighbours on the thread, or
holds the same set of events, so it shares less. And after 4 s it fetches from other relays what it has yet to read, a fifth of all chat. The first does not happen to a real
member. We left the second, since that wait is also what a primary that floods can cost.

## Wrong guesses

- **That threads of many members were starved by those of one.** Giving them more weight made the machine tip sooner.
- **That memory growth was a leak.** A sampled heap showed the members who share nothing, at 30 MB each, and little else.
- **That a write costs 60 µs in all**, which is what dividing gave. An eighth fewer writes saved less than a core.
- **That a newer libsecp256k1 would help.** It checks a signature 6% faster, a quarter of a core.

## Not built

- Announcing by digest. Three liars never match, and at 600 messages a second an honest relay often has one late too, so most digests would be followed by the ids.
- Announcing control events every 6 s instead of 3. It would save half a core, and take that from the 10 s promised for adoption.
