# The app left out a damaged community without a word

**How it showed.** The page showed the other communities, or asked the member to find one. Only the terminal had the error. A bot that named the community was told that the home had no such thing.

**Cause.** The error was printed and dropped.

**Fix.** The account keeps it. It is pushed as `unopened`, shown as a banner, and given to any call that names the community. A community that cannot be forgotten, because another program has it open, is now opened again too. It used to vanish until the next start.

**Tests.** "a community whose database is cut…" (two) and "a community that cannot be removed…" in `web/tests/bad-day.spec.ts`.

**Cost.** The local API has a new field.
