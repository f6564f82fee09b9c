# A stalled disk left raiders out of a ban

**How it showed.** On a disk that took 7 s to sync, `moot ban --invite` banned only those who had joined before the moderator's last run. It warned of the disk, and exited with 0.
On a full disk, the app refused to undo the last ten minutes, and said that too few relays were in reach. All eight were.

**Cause.** [Answers come from what the disk has](shown-state-rolls-back.md), and these commands were planned from such answers.

**Fix.** The targets of a command, and the invites that a removal revokes, are chosen from the view that the client acts on. The check of the clock asks only whether the relays have been read.

**Tests.** `disk/stalled_disk_spares_raiders` and `disk/full_disk_refuses_undo`.

**Cost.** None. While the disk is behind, a command can act on accounts and entries that the lists do not show yet.
