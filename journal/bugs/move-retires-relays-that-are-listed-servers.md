# A move retired relays that were also listed servers

**How it showed.** Found by a model that tested files and moves from outside. With the old relays off, a quarter of the files were gone.

**Cause.** A move did nothing about files if any server was listed.

**Fix.** Such a relay is not retired without `--anyway`.

**Tests.** `e2e::moved_files::move_retires_relays_that_are_listed_servers`.

**Cost.** None.
