# What the disk cannot say about queued work

## The problem

An independent review put homes back to old copies, and killed clients at random. It found two wrong answers.

- A sender who was removed and then restarted was told "refused" about messages that had been saved and shown.
- A backup was taken while an unban was queued. The unban was carried out, the member was banned again, and restoring the backup lifted
  the new ban (`restored_unban`).

Both came from taking a record in the queue to mean "this has not happened yet". It means only that it had not happened when the record was written.

## Messages

There were four ways to be told something false, or to have it become false:

1. A saved message stays on the disk until a majority has it, and a restart forgot that it was saved.
2. A message went out, and its author's ban arrived before three acknowledgements did. No restart is needed.
3. The sender was killed between a relay's acknowledgement and its own next write, or the home was restored.
4. A message was rightly refused, its author was admitted again, and a restored home then sent it.

The obvious mend is a "sent" mark on the disk. Frames would have to wait for that write, which adds a sync to every message, and a backup from before
the mark would still be wrong. Asking the relays cannot prove that none of them has a message. So neither was built.

Instead there is one more final state. *Refused* is said only of a message that this run accepted and never sealed. Any other that is given up is
*unconfirmed*: it may or may not have been delivered. The price is that a message which was only ever queued offline is also called unconfirmed after a
restart. For the fourth case, the record holds how often its author had been removed, and the message is given up if that has grown. That does not
cover a removal which later turns out void.

That left the first case true but unhelpful: testing from outside saw a message go from saved to queued to unconfirmed, in 20 runs of 20. So the
record is now written again at the third acknowledgement. Nothing waits for that write, and if it is lost the answer is *unconfirmed* as before.

## Staff commands

A stored command now holds the heads of the log when it was given. After a restart it is checked against the events outside their past
(`staff/overtaken.rs`). The alternatives were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Sign at once, and queue the event | A demotion or a rotation must be signed after reading the relays, and a signed event cannot be cancelled |
| Let commands expire | A fresh backup still repeats them, and a week offline loses them |
| Drop the queue if the log has any newer event by this member | A steward on another device signs all the time |
| Drop a command if anyone has since touched the same account | A spammer could make a queued ban lapse, by leaving and joining again |

So a command that takes something away gives way only to its author's own signature of it. One that gives or sets something gives way to anyone's later
decision on the same account or field. Events signed for earlier commands of the same queue are noted in the later ones, so a queued ban and unban both happen.

A command that is overtaken is *set aside* with the reason, and stays listed until the member dismisses it. So is one that the member's role no longer allows,
which used to vanish without a word. `moot outbox` and the app's audit log list the queue, and cancel from it.

A backup taken before a command was cancelled brings it back, since a cancellation leaves nothing in the log.
