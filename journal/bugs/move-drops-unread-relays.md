# A move succeeded without the history of slow or restarting relays

**How it showed.** The relays that held a message were slow, or restarted, while the owner ran `moot relays set`. It exited with 0 and dropped them.

**The cause.** A source counted as failed only if it had already listed something, so one empty answer passed for all.

**The fix.** A copy keeps its evidence for each source. A former relay is retired only when it has answered to the end for every scope, and a majority of the listed relays
has acknowledged all that it had. The evidence is kept in receipts, so the old relays need not all be well at the same moment.

**Tests.** `hostile::moves::an_old_relay_that_is_down_is_owed_until_it_has_been_copied`, and the stories `history/move_past_slow_relays` and `history/move_past_restarting_relays`.

**The cost.** One old relay that never answers makes `--anyway` necessary.
