# What was said under a void rotation was missing from a read

**How it showed.** A moderator rotated while her demotion was on its way, and a member sent under that key. After two more rotations, a new device
read the channel without that message and exited with 0.

**The cause.** Nothing cites a void event, and a plain member took only the newest two rotations from a relay. So it never learned the address.

**The fix.** A reader lists the rotations of everyone whose term is over, and fetches the void events that they cite (`chat/void_search.rs`).
A follower lists only those since its mark. If a signer has published too much there, or a rotation's past cannot be found, the pages from that term say that they
are incomplete. The first fix took the newest 16 events of former staff, which failed when the moderator had simply gone on working.
Having stewards cite void rotations was considered. It needs a steward who saw them, and lets former staff put their void events in every newcomer's log.

**Tests.** `hostile::whole_pages::a_void_rotation_is_found`, `hostile::whole_pages::former_staff_who_bury`, and the story `delivery/under_a_void_rotation`.

**The cost.** In a community with former staff, each start makes two more searches, and a run's first page waits for them. That page also downloads all the rotations
that they ever signed. Hostile ones can add about 256 KB each and 4 MB in all, plus the page that exceeds it.

**What is left.** A former member of staff who has stock relays delete her own envelopes (NIP-09), or who only ever showed the rotation in someone else's,
can still hide it without a mark. No test shows that yet.
