# A relay's check of its store skips the journal

Found by a model that tested the owner's and operator's tools from outside.

**How it shows.** A bit flips in the journal of the running relay that stays. `relays remove` of the other exits with 0. At its next start the relay refuses its folder, and after `export` and `import` a saved post is gone.

**Cause.** [The check](move-onto-a-damaged-store.md) reads only table files. Events are only in the journal until 16 MB of them are flushed, which for a small community is all of them.

**Fix.** The check first reads the journal as the next start would, with the same three rules: commits are in order, they reach the last one acknowledged, and what they do not reach back to is in the tables.
It takes no lock, since anyone may ask for it. It notes the last acknowledged commit first, so a half-written later one does not matter, and leaves out files that the engine deleted meanwhile.

**Not chosen.** Flushing before the check would save the events from memory, but would let any stranger force a flush every ten seconds, and would hide a failing disk.

**Test.** `e2e::moved_history::check_skips_the_journal`, and `a_running_store_notices_damage_to_any_commit_of_its_journal_and_nothing_else` in the relay.
