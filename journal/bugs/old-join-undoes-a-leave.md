# An old join undoes a later leave (open)

Found by a model that tried to break [the fix for queued joins](app-leaves-a-queued-join.md).

**How it shows.** A member opens her invite again while the relays are out of reach. `moot join` exits with 0, but its wish stays on the disk. She later leaves on her phone, and the first device joins her again.
Before that fix it took a command there. Now a running app does it by itself.

**Cause.** `Standing::hear_of` leaves a member's wish to join on the disk, and takes it up once she is out. Nothing ends a join that is older than the removal.

No fix has been tried.
