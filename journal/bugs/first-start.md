# A relay that was killed during its first start never started again

**How it showed.** 4 of 237 kills during the very first start left a directory in which every later start failed with "File
exists".

**Cause.** The engine makes its journal before the file that marks a database as made.

**Fix.** The remains are removed if there is no table and the journal holds no commit. A first fix did not look into the journal,
and would have deleted one whose tables were lost.

**Tests.** The story `relay/first_start`, and `a_journal_that_has_lost_its_tables_…` in `crates/relay/src/tests.rs`.

**Cost.** None.
