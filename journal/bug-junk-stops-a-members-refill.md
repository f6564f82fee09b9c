# Junk kept a member from refilling a restored relay

**How it showed.** With no steward online, 600 KB of junk followed a message. Each relay was restored in turn with a member online in between, and the message was lost.

**Cause.** A member may download little junk, so its comparison slowed to 128 bytes a second, and began again from the top at each start.

**Fix.** It now goes on by asking only for the members' envelope keys, as a page of history does. A key that signs junk is left out.

**Test.** `hostile::whole_copies::junk_does_not_keep_a_member_…`.

**Cost.** Such a comparison uploads those keys for each page. Where members times epochs is above 14,400 it covers only the newest epochs and writes no mark, so the rest waits for a steward.
That part is open, and `a_member_refills_the_oldest_epochs_…` is expected to fail.
