# A relay's check of its store skips the journal

Found by a model that tested the owner's and operator's tools from outside. It is open.

**How it shows.** A bit flips in the journal of the running relay that stays. `relays remove` of the other exits with 0. At its next start the relay refuses its folder, and after `export` and `import` a saved post is gone.

**Cause.** [The check](move-onto-a-damaged-store.md) reads only table files. Events are only in the journal until 16 MB of them are flushed, which for a small community is all of them.

**Not tried.** Flushing before the check, or reading the journal's checksums.

**Test.** `e2e::moved_history::check_skips_the_journal` is expected to fail.
