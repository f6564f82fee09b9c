# A restored home did work that had been withdrawn

**How it showed.** A copy of a home was made while something was queued, and was restored later. It then signed a ban that had been cancelled, sent a message that had been reported as refused, or joined again after the member had left.

**Cause.** A cancellation or a refusal left nothing for the copy to find.

**Fix.** There are two parts.

- A home that is restored from files [notices that](partial-restore-is-not-noticed.md). Its staff work is set aside, its unsaved messages are given up as unconfirmed, and its request to join is dropped.
- A snapshot that is rolled back in place cannot notice, but the relays can remember for it. A client tells them of each piece of work that it cancels or refuses, and of its request to join when it leaves. Work that is read back from a disk waits until a quorum of relays has been asked for those lists, and whatever they name is given up. An earlier version of this page said that nothing could be done here, which was wrong.

**What is left.** A snapshot that is rolled back before the device has reached the relays again after the cancellation. The disk and the relays are then exactly as they would be had nothing been cancelled, and in that case the work must be done, so no client can be right in both. Asking the member before any queued work runs would end the promise that queued work goes out by itself. Asking only about old work would not help much, since a rollback with no connection in between tends to come soon.

Moves and refills [copy the lists](withdrawals-are-not-copied.md), and the device gives them again when it next connects. A snapshot that includes a running process's memory reads nothing back from the disk. So staff work that has waited offline asks too. Messages do not, since every member would then ask after every outage.

**Tests.** `disk/restored_cancelled_ban`, `disk/restored_refused_message`, `disk/restored_refused_by_void_ban`, `disk/restored_join_readmits`, `disk/rolled_back_cancelled_ban`, `disk/snapshot_signs_cancelled_ban`, and `hostile::queued_work::a_rolled_back_disk…`. `disk/offline_snapshot_signs_cancelled_ban` shows the limit.

**Cost.** A new payload, which older clients never ask for. One envelope for each batch of cancellations or refusals, and one query at a start that finds unfinished work, or when staff work has waited offline. That work, and messages behind it, wait for the answer, which takes a second longer if a relay is silent. A member with nothing queued sends nothing. Moving a home to another disk, or changing the owner or mode of all its files, gives up what is queued, which is then listed.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found no fix either, so this is a limit in the threat model.
