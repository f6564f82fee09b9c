# An older journal was cut in silence

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** With a flipped bit in `0.jnl`, or half of it missing, and commits in `1.jnl`, the relay started healthy without 99 or 4,299 of 8,350 envelopes. A last commit with a bad checksum was dropped as torn, though it had been acknowledged, also by `export` and `backup`.

**Cause.** Later commits were looked for only in the same file, and nothing said how far the journal must reach.

**Fix.** Stamps and a manifest: [the design](../a-store-proves-itself.md). Undoing a failed commit also leaves a damaged journal uncut.

**Test.** `whichever_file_is_flipped_cut_or_deleted_nothing_is_lost_in_silence` and `an_older_journal_that_is_cut_between_two_commits_is_refused`, in `crates/relay/src/store/tests.rs`. The story `relay/kill_at_any_write` checks that a kill alone causes no refusal.

**Cost.** See the design.
