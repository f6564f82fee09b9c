# A member who started missed a ban that lay under later events

**How it showed.** An admin's ban was saved, and nothing cited it. Her other device, which had not heard of it, then signed 16 events. A member who started with every relay in reach did not learn of the ban until a steward came online. Four of her equals could bury it in the same way.

**The cause.** A start takes only the newest events of each rank, and trusts their parents to lead to the rest.

**The fix.** The envelope of a demotion, kick or ban now carries an address of its own. If a rank has signed more than a page since the last pack, a client that has caught up lists the removals and rotations of that time before it sends.
A steward cites all that it knows when it packs, so there is no need to look further back. It takes [one list](slower-starts.md) for all that time, and leaves out whoever puts junk in it.

**What we rejected.** Listing every control event since the last visit would download the log twice, and eight times over from stock relays.

**What was left.** Any of the staff can sign a pack's mark, which [took a fix of its own](uncited-under-a-false-pack.md). Some 500 later removals still hid a ban, and within a minute of a real pack the list was put off.
[One search](../digging-for-buried-bans.md) has since replaced both fixes, and closed those holes.

**Tests.** In `hostile::eclipse`: `by_accident_under_a_page`, `by_accident_under_the_events` and the two `under_their_*`.

**The cost.** One more tag on a removal's envelope, by which a relay can tell removals from other events. Older envelopes lack it, and are found only as before.
A start may take two more requests to each relay. They go out with the first ones, so they add no round trip if the disk has the last pack and nearly all removals since. Otherwise they add two. None is made while stewards are packing, as they are in a ban wave, and none is periodic.
