# One damaged community stopped all the others

**How it showed.** With one community's `state.db` damaged, every command, the app and the steward failed with "file is not a database", which named no file.

**Cause.** Listing the communities opened each, and gave up at the first error.

**Fix.** The damaged one is listed as "(cannot be read)", and the rest are served. Opening it names the file and the way out, for `state.db` and for `messages.db`. Damage deep in a file, which SQLite meets only in a later query, still gives SQLite's own error.

**Tests.** `disk/one_damaged_community`, and `a_damaged_database_is_named…` in `crates/runtime/tests/home.rs`.

**Cost.** None.
