# Deletions wait in turn for a hung relay (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With one of five relays paused, a `send` after eight API deletions in a channel that was not followed took 8.2 s. At 0fc936e it took 0.2 s.

**Cause.** By reading, each waits a second in `fetch_own_edits`.

**Still open.** No fix has been tried, and there is no test.
