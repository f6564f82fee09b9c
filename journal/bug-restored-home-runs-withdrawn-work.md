# A restored home did work that had been withdrawn

**How it showed.** A copy of a home was made while something was queued, and was restored later. It then signed a ban that had been cancelled, sent a message that had been reported as refused, or joined again after the member had left.

**Cause.** A cancellation or a refusal leaves nothing in the log for the copy to find.

**Fix.** Each community's folder notes the inode and change time of a file that is never written. If they differ at a start, the folder is a copy: its staff work is set aside, its unsaved messages are given up as unconfirmed, and its request to join is dropped.

**Still open.** A snapshot that is rolled back in place is not noticed. If the work was cancelled offline, then the disk and the relays are exactly as they would be had it never been cancelled, so no client can tell the two apart. Only letting queued work expire would narrow this, at the price of losing honest work.

**Tests.** `disk/restored_cancelled_ban`, `disk/restored_refused_message`, `disk/restored_refused_by_void_ban` and `disk/restored_join_readmits`. `disk/rolled_back_cancelled_ban` is expected to fail.

**Cost.** Two new files, `origin` and `origin.stamp`. Moving a home to another disk, or changing the owner or mode of all its files, also gives up what is queued. Messages and staff work are then listed, and must be given again.
