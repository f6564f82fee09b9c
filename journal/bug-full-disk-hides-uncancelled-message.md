# A full disk hides a message that could not be cancelled

**How it shows.** An app is offline, with a message queued, and its disk fills up. Cancelling the message gives an error that says so, but the app also reports it as cancelled.
The app is killed, and sends the message at its next start. This was found by looking for [the same mistake with staff work](bug-full-disk-hides-uncancelled-work.md) elsewhere.

**Cause.** `Dispatch::progress` announces a cancellation even if the disk did not take it, and `Community::outbox` lists only what the running client has.

**Still open.** No fix has been tried. The announcement could wait until it is stored, and the outbox could list the message until then.
The state writer calls `once_stored` before `then`, so merely changing from one to the other would let "cancelled" overtake "queued".

**Test.** `disk/full_disk_hides_uncancelled_message` is expected to fail. In its control the disk has room, and the message is never sent.
