# The spike at a demotion

## The problem, and how we knew

In every run of Tidewater the worst seconds followed the demotion, and [many members convicted one honest relay](tracing-the-spikes.md#what-is-left).
A throwaway build of 0b33b0e logged each search, publication, held send and conviction, with the envelopes behind it. We played a quarter of Tidewater with 10,000 connected, on seed 3.

| Second | What the trace showed |
| --- | --- |
| 91.8 | The demoting admin publishes 53 pieces of keys |
| 92.05 | A quorum has them, and she publishes the demotion and its rotation |
| 92 to 93 | Those whose primary is relay 5 get the rotation from the others, and not the demotion that it cites. Their sends are held, and 103 readers take the new epoch's chat for junk |
| 93 to 99 | Over 1,900 members convict relay 5, idle ones for the same two events of hers. Some move to the liars |
| 97.2 | Relay 5 still lacks one of those |

The p99 was over 3 s for three seconds. So her line to one relay had all but stopped, on loopback.

## The cause that we found

The relay keeps a receive buffer of 16 KB for each connection, and lends 128 KB to at most 256 that are sending much. During a loan, a client's TCP segments grow to 32 KB on loopback, and they stay so.
Once the buffer is small again, no whole segment fits the window, and Linux sends each part on a timer of 200 ms. A proxy on the relay's machine is such a client too.

We showed this with two sockets and the relay's settings, sending 25 batches of 80 KB after an earlier loan and some chat.

| Largest segment | With a second loan | Without |
| --- | --- | --- |
| As Linux chooses | 0.2 to 0.5 s | About 1 s **for each batch** |
| 8 KB | | 0.03 to 0.14 s in all |
| **4 KB** | 0.01 s or less | 0.03 to 0.08 s |
| 2 KB | | 0.05 to 0.09 s |

Halving the limit on the window did nothing. We chose 4 KB, so that two segments fit the small window. We did not see the admin's socket itself, so it is an inference that she got no loan.
One wait of 0.2 s remains if nothing at all was sent between the loans, probably because TCP cannot take back a window that it has offered.

**The limit also applies to what the relay sends.** On a network with an MTU of 60,000, a relay's packets doubled, from 23,000 to 45,000 a second. At the usual 1,500 it changes nothing. Its cost on loopback was not timed by itself.

## What else was changed

| Change | Its own gain |
| --- | --- |
| One signer's events within a second count once toward a conviction | One slow line no longer has every idle member leave a relay. Shown in the pool's model, and not timed |
| Up to 1 MB under one unknown epoch counts as junk only after 4 s | A late reader no longer names write keys for the rest of its run. Shown in `hostile::spikes`, and not timed. Junk that imitates this gains those bytes once |
| A rotation that follows the last and keeps its address is taken in without the earlier epochs | That walk was 0.17 ms of an idle member's 1.1 ms for a rotation. A reader now makes 198 allocations after 2 epochs, and 204 after 100 |
| The fold passes over ended terms if a rotation has seen every change of the staff | They were 0.03 ms of it |
| Past terms, and the first rotation after an ending, are found by their slots | The look-ups by id were about 0.25 ms for each member after a demotion |

The times are shares of one profile of the old build, with 2,500 connected, on a busy machine.

## Wrong guesses

- **That most of a rotation's cost was the walk through 200 epochs.** It was a sixth. The rest is flat: receiving pieces and the events that were waiting for a batch, the pool's flush, and opening the key, with a cache miss at every step.
- **That the spike at second 33 of `audience-5000` was a timer of 30 s.** No kind of thread does more work then, and with 10,000 connected it is absent.
  A member who reconnects holds her messages for 2 s, since the delaying liar is slow to give its first answer. A busy sender's backlog is about 1% of that second's deliveries. The trace shows such holds, but we did not trace that very second.

## What is left

- An idle member's second of the wave, and a reserve steward's, cost what they did. In neither profile is there an item worth more than a few percent.
- Every 15 s of the wave the first steward may give a liar the newest 2,000 control events again.
- A newcomer has each relay list the hundreds of removals that it already holds. In light chat the relay then scans all envelopes by date, which took up to 0.7 cores over eight relays.
