# A follower misses posts that only liars had saved (open)

**Who found it.** The simulator, on seed 82003032 with `--compound`.

**How it shows.** For 27 s the members reach only the three lying relays, which take posts and show an old view. A post is saved there, and its sender crashes.
The relays stop lying at 75 s. By 155 s a follower has still not been shown it. Another member got it at 139 s, so the relays had not lost it. The checker counted 14 missed deliveries.

**Cause.** Not traced. A guess is that no follower asks again for a time that the honest relays have answered for, and that no sender was left to offer the post to those.

**Fix.** None was tried.

**Test.** `simulate::followers_are_shown_what_only_liars_had_saved` is expected to fail. Any change to the client can change what that seed plays.
