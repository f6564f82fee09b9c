# A power cut could lose mentions

**How it showed.** It was found by reading the code. A power cut could keep the mark that says how far mentions have been received, and lose the mentions themselves. They would not be fetched again.

**Cause.** The mark is in `state.db`, which is synced at every commit. Messages are in `messages.db`, which is not.

**Fix.** The log of `messages.db` is synced before the mark is stored. If that fails, the earlier mark stays.

**Tests.** `a_mark_is_stored_only_once…` in the runtime's `store::tests` makes that sync fail. No test cuts the power.

**Cost.** One more sync at each start, and then every five minutes.
