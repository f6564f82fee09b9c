# A returner's threads waited 5 s

Found by a model that tested the clients from outside.

**How it showed.** After a member had left and joined again, each `moot thread` with a reply from her absence took 5 s, or exited with 4 under a shorter `--timeout`.

**Cause.** Pages had stopped waiting for a key that no steward will deliver, but the search for edits and threads had not.

**Fix.** It now asks `missing_keys::is_awaited`.

**Test.** `e2e::threads::a_thread_waits_for_no_key`.
