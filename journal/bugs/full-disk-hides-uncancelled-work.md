# A full disk hides work that could not be cancelled

**How it shows.** An app is offline, with a ban queued, and its disk fills up. Cancelling the ban gives an error that says so, but the list of queued work is then empty.
The app is killed, and signs the ban at its next start.

**Cause.** The running client drops the work whether or not the disk takes that change, and the list comes from the client. The next start goes by the disk, which still has the work.

**Fix.** The runtime remembers cancelled work until the disk has the cancellation, and lists it until then. Cancelling it again gives the disk's error again, and not "no such work".
The running client still drops the work at once, so it is done only if the process ends before the disk has room. Once the disk has room, the cancellation is stored and the work leaves the list.

**Test.** `disk/full_disk_hides_uncancelled_work`. In its control the disk has room, and nobody is banned.

**Cost.** None in requests or formats.
