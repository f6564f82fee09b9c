# Files lay only on servers that let them expire

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. A move to relays that keep files for a week was accepted. Among eight relays of which three keep a week, one file in 56 went to just those.

**Cause.** Only refills read `file_retention`.

**Fix.** Such a change is refused if it would cost an existing file. A file whose holders all let it expire is also given to those that keep longest.

**Tests.** In `runtime/tests/files.rs`, `move_to_servers_that_expire_files` and `file_placed_only_on_expiring_relays`.

**Cost.** Up to three more copies of such a file. One that was placed earlier gets them from `servers copy`.

The story that found the second sends files until one is placed so, and can therefore not be played any more.
