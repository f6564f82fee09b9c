# A later answer leaves a conversation closed (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** A laptop accepted and closed a request. Later an offline phone answered it, and that was saved. `dms` on the phone was then empty. 0fc936e does not have this bug.

**Cause.** By reading, `direct/choices.rs` ranks openings and closings by a count, so the device that decided more often wins.

**Still open.** No fix has been tried, and there is no test.
