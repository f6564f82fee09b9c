# A wrong clock spoiled staff commands

**How it showed.** With a slow clock, `moot ban --joined-after 10s` banned old members, and a timeout did nothing. With a fast one, a lockdown did nothing, and the app marked as read what had yet to be said.

**Cause.** Only the client corrected its clock by the relays'. The command line, the local API, the web app and the reader of history used the device's own. Offline, there is no correction at all.

**Fix.** All four use the client's correction, and bots can ask for it. A queued command keeps the time at which it was given, so a timeout keeps its length and a lockdown starts when it is signed, whatever the clock said. Offline, `kick` and `ban` refuse to choose accounts by how long ago they joined. If no relay tells the time, nothing can correct the clock.

**Tests.** `disk/slow_clock_bans_the_innocent`, `disk/slow_clock_timeout`, `disk/fast_clock_lockdown`, the three `disk/offline_clock_…` stories, and "a fast clock…" in `web/tests/untrue.spec.ts`.

**Cost.** A queued command's record has a new field. Old records are read, and signed as they stand. The local API has a new field, `clockCorrection`. A queued timeout ends later than the time that it would have had online.
