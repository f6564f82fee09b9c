# Two copies of a home share no read marks (open)

Found by a model that tested the clients from outside.

**How it showed.** A mention that was read on one copy stayed unread on the other.

**Cause.** By reading, both have one device id (`crates/app/src/devices/notes.rs`).

**Still open.** No fix has been tried, and there is no test.
