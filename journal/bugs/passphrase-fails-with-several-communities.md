# A browser's first passphrase failed with several communities

**Found by.** A model that tested the site from outside.

**How it showed.** With seven communities, setting a passphrase failed after 22 to 42 s with "another program has kept these files locked". Nothing was lost.

**Cause.** SQLite cannot wait for a browser to make a file, so a pool keeps nine spare. Each community that is open rewrites its own databases and leaves a signpost, and nothing made room for those. One that found no file opened its database again, which then looked locked.

**Fix.** `Home::protect` first makes room for two more files for each community. Full storage fails there, with its own error. Thirty communities take 3 s.

**A wrong first fix.** Making room before each database held with seven communities and failed with twelve, since the open ones all rewrite themselves at once.

**Test.** `web/tests/site/storage.spec.ts`, "a first passphrase is set on a home of seven communities".

**Cost.** Up to two empty files for each community.
