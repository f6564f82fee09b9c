# The app's queued commands were not checked again

**How it showed.** An app that was offline answered "queued". When it came back, a queued unban lifted a newer ban, and a queued ban that could no longer be signed vanished without a word. On a full disk it said "queued" of a ban that a restart then lost.

**Cause.** Only commands that were read back from the disk were checked against newer decisions, or kept when refused. For the others somebody was taken to be waiting, but the app stops waiting after 10 s. It never waited for the disk.

**Fix.** A command that has waited 9 s, by the wall clock or the monotonic one, is treated like one from the disk. A younger one is not checked against newer decisions, on purpose: its author is still waiting for the answer, so the two overlap, and either order is right. The app says "queued" only once the disk has the command.

**Tests.** `disk/queued_unban_lifts_newer_ban`, `disk/queued_lockdown_overrules`, `disk/queued_ban_vanishes` and `disk/queued_ban_not_on_disk`.

**Cost.** A bot that waits over 9 s for a command that is then refused gets the error, and also finds it set aside.
