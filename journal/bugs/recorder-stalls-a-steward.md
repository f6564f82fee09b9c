# A steward who refilled a relay stood still for minutes in the lab

**Who found it.** A model that killed a relay under load, to see whether [the steward who stalled at the peak](../the-app-on-many-machines.md#a-steward-stalled) was cured.

**How it showed.** 275 members send 600 messages a second in 200 channels. Two relays discard 30%, and the busiest honest one loses power from 105 to 140 s. Seconds after its return, three stewards took single turns of 22 to 214 s. That broke `adoption`, `convergence`, `sends_complete` and `delivery`. It showed in two runs of two, and began in a third that we stopped. All had the fixes for [waste](refill-hangs-up-on-every-relay.md) and [pauses](own-pause-drops-every-relay.md). With the outage from 40 to 75 s it did not.

**The cause.** Two faults together. A profile had 99.9% of those threads in the lab's recorder, which runs inside a member's turn.

1. The refill [announced false late finds](refill-announces-false-late-finds.md) in many channels.
2. The recorder opens what a member publishes by trying every run of 32 bytes in each record that names its epoch. An announcement's epoch is twelve zeros, so it tried 34,765 keys for each, in 0.1 to 0.4 s, and remembered no failure.

So the minutes were the lab's. The run on many machines also had relays that discard, an outage and this recorder, and its steward sent in bursts with long silences between. We believe that this was its cause, but its record cannot tell this from the waste.

**Wrong guesses.** We first took the profile's decryptions for the client trying each tally key on each envelope, and then for tallies in the recorder. Only printing the slow envelopes showed what they were.

**The fix.** The recorder guesses no key for an announcement, or for what goes in bulk as a copy. It still opens copies under keys that it knows. With that alone, the same run kept every promise. Its longest turn was 1.7 s, on four cores that compilers shared.

**Test.** None of the recorder's time. `scenarios/overload/refill-under-load.toml` is that run.

**The cost.** A message counts toward `secrecy` by its sender's record, and no longer by that of someone who only copied it under a key that she never sent under.
