# Offline, a slow clock made undo lift honest bans

**How it showed.** On a device that was offline and ten minutes slow, `moot undo mo --since 1s` also lifted a ban from before that. The app's dialog did the same.

**Cause.** The clock is corrected by the relays', and none was in reach. `kick` and `ban` refused such a moment, but `undo` did not. The dialog also kept the correction from when it was opened.

**Fix.** All of them ask `Community::checked_clock_correction_ms`, which fails until the client has caught up, and bots can too. The app refuses an undo meanwhile, unless it is of all time. The dialog uses the newest correction.

**Tests.** `disk/offline_clock_undoes_honest_bans` and `disk/offline_app_undoes_honest_bans`.

**Cost.** Offline, an undo needs a date and time on the command line, or "All time" in the app.
