# Junk kept a member from refilling a restored relay

**How it showed.** With no steward online, 600 KB of junk followed a message. Each relay was restored in turn with a member online in between, and the message was lost.

**Cause.** A member may download little junk, so its comparison slowed to 128 bytes a second, and began again from the top at each start.

**Fix.** It now goes on by asking only for the members' envelope keys, as a page of history does. A key that signs junk is left out.

At first it asked only for the newest 14,400, which is less than one epoch of a large community. It now goes through history once for each batch of that many, and writes its mark after the last.
Where the keys fill several batches, it first reads on through the junk until that has cost as much as the keys would. So in a large community a little junk changes nothing.

**Tests.** In `hostile::whole_copies`: `junk_does_not_keep_a_member_…`, `a_member_refills_the_oldest_epochs_…` and `a_member_refills_through_the_junk_…`.

**Cost.** Such a comparison uploads a batch of keys, half a megabyte, to each relay for each page. With 40,000 members and 200 epochs a member downloads up to 256 MB of junk, and beyond that sends as much in keys to each relay.
One that is interrupted begins again with the first batch, which has the newest epochs.
