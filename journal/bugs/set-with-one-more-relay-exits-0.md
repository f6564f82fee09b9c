# `relays set` with one more relay passed for a finished move

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** `relays set` exited with 1, since a private channel was owed. Given again with one more relay, it exited with 0 at once. The owner switched the old relays off, and the channel was lost.

**Cause.** A change that only adds relays does not wait for former ones. That was meant for `relays add`.

**Fix.** Without `--anyway`, `relays set` goes on to retire any former relays, and fails if it cannot. The app and `set_relays` have one call for both meanings, and list the former relays, so they are as they were.

**Test.** `e2e::moved_history::a_move_that_is_given_again_with_one_more_relay`.
