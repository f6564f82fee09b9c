# A move to a full relay waited for an hour

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** The new relay filled up during the copy, and the command went on saying that it was copying.

**Cause.** It gave up only if half of all the listed relays were failing, and the old ones were still listed.

**Fix.** Half of the new ones do too.

**Test.** `e2e::moved_history::a_move_to_a_relay_that_fills_up`.
