# Former relays are not read while every listed one is down (open)

Found by a model that checked a record of clients' requests against the promises.

**How it shows.** `relays set` stops with a private channel owed, and the new relays go down. The old ones, which saved a post, are up. `moot read` exits with 4 without it, and says that no relay is in reach. With one new relay up it shows the post.

**Cause.** By reading, a fetch of history or of a thread stops if no relay is connected, and counts only the listed ones.

No fix has been tried.

**Test.** `e2e::moved_history::former_relays_are_read_while`, expected to fail.
