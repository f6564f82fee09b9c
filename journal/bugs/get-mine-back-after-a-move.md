# A community that is got back after a move stays offline

Found by a model that tested the owner's tools from outside.

**How it showed.** A backup named only dead relays. After restoring it, `restore` with a live relay returned the community, which stayed offline for the 60 s watched. `syncDevices`, which the page sends at a change of focus, mended it.

**Cause.** By reading, `adopt` skips a community that has a seat, and `Devices::restore` neither follows moves nor starts a round.

**Fix.** It starts one.

**Test.** `homes.spec.ts`.

**Cost.** That round.
