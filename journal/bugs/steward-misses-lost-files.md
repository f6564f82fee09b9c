# A steward did not notice a relay that lost only its files

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. Nothing was copied in 150 s.

**Cause.** She followed no channel, and looked for files in history only if servers were listed.

**Fix.** She also looks if the relays keep them, at growing intervals.

**Tests.** `e2e::moved_files::steward_misses_lost_files`.

**Cost.** 2 s of history every 16 minutes for the first steward, while she knows fewer than twelve files.
