# A command hung after a panic

Found by a model that tested the client from outside.

**How it showed.** About one `moot read` in twenty that met a panic never ended, whatever `--timeout` said. The others said only that the community had been closed. A steward reopened it twice a second.

**Cause.** Replies waited in three places that outlived the driver: its tasks, its questions about the status, and the state writer's batch. The code that clears up came after the driver, on the task that had died.

**Fix.** [The community stops](../one-community-fails.md) with the panic's message, all three are dropped, and it is opened again with a backoff.

**Test.** `a_panic_of_the_client_fails_all_who_wait_and_it_opens_again`. It uses the new error, so it was not run on the old code. In the site, "a community that keeps crashing the client is left closed, and the others go on".

**Cost.** None that is known.
