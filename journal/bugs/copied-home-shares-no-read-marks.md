# Two copies of a home share no read marks

Found by a model that tested the clients from outside.

**How it showed.** A mention that was read on one copy stayed unread on the other.

**Cause.** By reading, both have one device id (`crates/app/src/devices/notes.rs`).

**Fix.** The notes name their folder's time of birth, and a home that finds another takes a new id. It may only have been moved, so the old id counts as a second device, which ends the call for a backup, only once it is used on a later day.

**Test.** `homes.spec.ts`.

**Cost.** A moved home makes rounds as if it had a twin, until the old id is forgotten. Copies that were made before the upgrade, images of a whole disk and copied browser profiles still share an id.
