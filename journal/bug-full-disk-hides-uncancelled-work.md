# A full disk hides work that could not be cancelled

**How it shows.** An app is offline, with a ban queued, and its disk fills up. Cancelling the ban gives an error that says so, but the list of queued work is then empty.
The app is killed, and signs the ban at its next start.

**Cause.** The running client drops the work whether or not the disk takes that change, and the list comes from the client. The next start goes by the disk, which still has the work.

**Still open.** No fix has been tried. The list could keep the work until its cancellation is stored.

**Test.** `disk/full_disk_hides_uncancelled_work` is expected to fail. In its control the disk has room, and nobody is banned.
