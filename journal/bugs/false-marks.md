# A banned moderator's false mark of a pack went on hiding bans

**How it showed.** A moderator marked the log as packed, with a date far ahead, and was then banned. Later an admin's ban was buried by accident, under 16 events from her other device.
With no steward online, a member who started did not learn of that ban, and sent under a key that its target held. With a date of 0 instead, a start after 300 bans took 12.6 s and not 4.4 s, at 200 ms of lag.

**The cause.** [The search for buried removals](uncited-at-start.md) reaches back to the date of the last mark, which its signer chooses. A date ahead was read as "just now" until the next pack.

**The fix.** A mark is believed only if it counts, its signer is still staff, and its date is at most five minutes ahead. Otherwise the latest mark that is believed stands in.

**What is left.** Sitting staff are still believed. A mark of theirs [no longer hides an equal's or a senior's ban](uncited-under-a-false-pack.md).

**Tests.** `hostile::false_marks::a_mark_dated_ahead` and `a_backdated_mark`.

**The cost.** Once whoever made the last packs has left the staff, starts list removals from further back, until the next pack.
