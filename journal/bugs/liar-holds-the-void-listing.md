# One liar made a read doubt a former moderator's term

**How it showed.** In seed 6063 of the check under load, a read exited with 4 and spoke of a withdrawn key. There was no void rotation, only a demoted moderator and one lying relay.

**The cause.** The liar kept the [listing of former staff's rotations](void-rotation-forgotten.md) open with made-up ids, for up to 30 s at each stage. The page waits only 10 s for that.
A test on the virtual clock shows this, and it fits the seed, which did not fail again when played.

**The fix.** That listing, and the search for attestations, give up one or two relays that have brought nothing real for 4 s, and after that within 0.5 s.

**Test.** `hostile::attestations::one_liar_that_drips_ids`.

**The cost.** A void rotation is missed if the only honest relays that hold it are one or two that take over 4 s longer than the rest. That takes three liars.
