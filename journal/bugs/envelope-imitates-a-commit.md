# An envelope that imitated a commit kept the relay down

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** After a kill during the write of such an envelope, every start said that the journal was damaged.

**Cause.** The search for commits after a torn one looked inside its values.

**Fix.** The manifest says whether anything acknowledged is missing, so no search is needed. Without a manifest, the search passes over those values.

**Test.** `an_envelope_that_imitates_a_commit_does_not_stop_a_start_after_a_kill`, in `crates/relay/src/store/tests.rs`.

**Cost.** None.
