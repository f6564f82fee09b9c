# A follower misses posts that only liars had saved

**Who found it.** The simulator, on seed 82003032 with `--compound`.

**How it shows.** For 27 s the members reach only the three lying relays, which take posts and show an old view. A post is saved there, and its sender crashes and loses her disk.
The relays stop lying at 75 s. By 155 s no follower has been shown it, though a fetch of history finds it.

**Cause.** A rotation moves the channel's address. A follower leaves the old one at 70 s, when all eight relays have answered for it, three of them falsely.
At 80 s a comparison copies the post to the honest relays, at the address where nobody listens any more. Without the move, followers get that copy.

**Why it is open.** To a follower the liars' answers are those of relays that hold nothing. Listening for longer, or reading that time again, helps only against liars who stop sooner,
and a gap that stays would mark every community that had a partition. Whoever makes the copy would have to say so at the present address, in a new kind of envelope. That was not built.

**Test.** `hostile::silent_losses::a_follower_is_shown_what_only_liars_had_saved` is expected to fail where the address has moved.

**Fixed since.** Whoever copies a message that most relays lacked [announces it](../making-tallies.md) at the channel's present address, and followers read that time again. The test is a plain assertion.
