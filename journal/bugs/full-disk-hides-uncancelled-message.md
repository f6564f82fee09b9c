# A full disk hides a message that could not be cancelled

**How it showed.** An app is offline, with a message queued, and its disk fills up. Cancelling the message gives an error that says so, but the app also reports it as cancelled.
The app is killed, and sends the message at its next start. This was found by looking for [the same mistake with staff work](full-disk-hides-uncancelled-work.md) elsewhere.

**Cause.** The end of a message was announced even if the disk did not take it, and `Community::outbox` listed only what the running client had. The same went for a message that was refused, as in a lockdown, unless the relays had heard of the refusal.

**Fix.** `Endings` holds back the news that a message was cancelled or given up until the disk has it. Until then the message is listed as queued, and can be cancelled again. The news still comes after "queued".
A message that the disk never took is reported at once, since no restart can send it.

**Tests.** `disk/full_disk_hides_uncancelled_message`, `disk/full_disk_hides_unrefused_message` and `disk/cancellation_waits_for_room`.

**Cost.** `Sent::saved` gives a refusal one sync later.
