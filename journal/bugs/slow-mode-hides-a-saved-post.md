# Slow mode hid a saved post of a member with two devices (partly fixed)

**Who found it.** A model that played [seed 14001](../runs/under-load.md#from-seed-14000-beside-compilers) of the check under load, at d2258e43, through starved proxies and beside three liars. It has shown once.

**How it shows.** The channel's interval was 4 s. Post A was the phone's, and post B the laptop's.

| Seconds | What happened |
| --- | --- |
| 125.4, 126.1 | A and B were sealed in one interval, so B waited for another |
| 130.5, 133.4 | The phone and then the laptop adopted a new epoch |
| 131.8 | A, still unsaved, was sealed again |
| 134.1 | B was sealed again, in the same interval as that copy of A |
| 136.1 | B was called saved, and was never queued again |

All eight relays held both copies of B. None of 18 last reads showed it, and the whole ones gave no warning.

**Cause.** Readers give each interval to its earliest envelope, so the two copies of A took both of B's turns. When B lost the first, the laptop stored A in its place as "my last post".
So it took A's second copy for one of its own, and neither waited for it nor counted it as a rival. The first guess, that it had not heard that copy, was wrong.

A model that read the code for the same mistake found these:

- Only the last post was watched, so one that lost its turn after the next was sealed stayed lost.
- A device that does not follow the channel never asked again, so it missed a rival that reached the relays after "saved".
- A saved post that was queued again while a relay had yet to answer lost its record when that answer came, and a restart lost the post.
- A post that had been cancelled was queued again when its rival came.

A model that tested the programs met the second as `late-post-hides-a-saved-one`, and found two more:

- A look that no relay had answered counted as having found no rival.
- A post that had lost its turn kept its envelope on the disk. After a restart that was offered again as it was, if someone had joined without history. Now it is given up and listed then.

**Fix.** A device keeps the member's newest envelopes apart from its own posts, and judges against them every post that is on its way, and the last 32 that it called saved. Those are stored.
It asks the relays once more 30 s after each, or at its next start. A look without a quorum is made again after 2 s, and the post waits. Readers are unchanged.

| Considered | Why not |
| --- | --- |
| Let a post take only the first turn that it wins | A page that lacks the first copy would judge the second differently, and each verdict would hang on the one before |
| Show the loser too, in a later turn | Its place would hang on all of her earlier posts, which a page does not have, and an altered client could fill every later turn at once |
| Let the winning device send the loser again | It cannot tell a saved post from one that was cancelled |
| Say "saved" only after the last look | Every `moot send` in slow mode would take 30 s |

**Tests.** In `hostile::slow_mode`: `a_post_that_has_lost_its_turn` plays the case above. The others are `a_saved_post_is_sent_again`, `a_saved_post_that_yields`, `a_look_that_no_relay_answers` and `a_late_rival_brings_back`.
In 160 random plays of two devices at 4 s, with lags, restarts, rotations and relays that dropped writes, every post got a turn.

**Cost.** For each post in slow mode, two small writes, and one more request to each relay unless the device follows the channel. The next command waits for that answer, for up to 3 s. A post whose last copy is beaten is sent again even if an earlier copy has a turn.

**What is left.** Only the device that saved a post sends it again. If that stops before the rival reaches the relays, the post is hidden until it runs again. A rival that is later than the last look is found only by following or reading that time.
The expected failure is `a_saved_post_waits_for_its_device`.

## Closed by a third verdict

Slow mode no longer hides a post or sends one again. See [the decision](../a-third-verdict.md).
