# One late event had the whole log packed again

**Found by** a model that tested the client from outside.

**How it showed.** An admin's event was slow to reach six of eight relays. The steward sealed the whole log in one turn and uploaded it to all six. With 40,000 members, a new device's download went from 31 MB to 111, for good. It probably explains `steward-late-to-adopt` too, which was not played again.

**Cause.** A majority that lacked the newest event was taken to have gone back to backups, whether or not that event had been saved. A member's two complaints about old events had a second packer do the same.

**Fix.** See [the decision](../packing-only-what-a-relay-lacks.md).

**Tests.** The four of `hostile::late_events`.

**Cost.** Before she packs for a relay, a steward downloads that relay's packs.
