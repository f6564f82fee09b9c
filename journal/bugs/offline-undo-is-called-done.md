# An undo was called done while offline

**How it showed.** An offline app answered an undo of "All time" as saved, and had done nothing. The command line queued the steps that it knew of, so the rest of what a thief had done would have stayed. `moot approve --all` said that nobody was waiting.

**Cause.** All three went by a log that had not been read.

**Fix.** An undo is refused until the client has caught up, and says to demote the thief meanwhile. The dialog says when its demotion is only queued. `approve` and `decline` say that it is not known who is waiting.

**Tests.** `e2e::bad_day::nothing_is_concluded`, and "an undo is not called done…" in `web/tests/bad-day.spec.ts`.

**Cost.** An undo cannot be queued offline.
