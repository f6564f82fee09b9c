# An old wipe marks a later channel (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** One relay of three was wiped and refilled. The owner then made a private channel with no steward running, and another relay went down. A read exited with 4, and said that two relays had not answered. 0fc936e does not have this bug.

**Cause.** By reading, `poll` in `comparison/added.rs` asks which stores are new since time 0, and not since the channel was made.

**Still open.** No fix has been tried, and there is no test.
