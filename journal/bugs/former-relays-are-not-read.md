# Former relays were not read while every listed one was down

Found by a model that checked a record of clients' requests against the promises.

**How it showed.** `relays set` stops with a private channel owed, and the new relays go down. The old ones, which saved a post, are up. `moot read` exited with 4 without it, and said that no relay was in reach.

**Cause.** A fetch of history, of a thread or for a search stops if no relay is connected, and counted only the listed ones.

**Fix.** `history::Connection`, which all three ask, counts the former ones too. The read still exits with 4, since the listed relays may hold more.

**Test.** `e2e::moved_history::former_relays_are_read_while`.
