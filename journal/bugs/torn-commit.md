# A relay never started again after a power cut

**How it showed.** The end of the last commit reached the disk and an earlier page did not. Every later start failed with
`ChecksumMismatch`.

**Cause.** The engine forgives only a commit that is cut short.

**Fix.** The relay opens the journal without its last commit. If that does not help, the damage is elsewhere: it puts the commit
back and reports the error. Every commit, those of an upgrade included, is synced before the next begins, so only the last can be
torn.

**Tests.** The stories `relay/torn_commit` and `relay/torn_under_load`, and `a_commit_that_is_torn_anywhere_…` in
`crates/relay/src/tests.rs`.

**Cost.** A last commit that was confirmed, and that the disk damaged afterwards, looks the same. It is dropped with a warning.
