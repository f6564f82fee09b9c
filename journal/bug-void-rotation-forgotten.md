# What was said under a void rotation was missing from a read

**How it showed.** A moderator rotated while her demotion was on its way, and a member sent under that key. After two more rotations, a new device
read the channel without that message and exited with 0.

**The cause.** Nothing cites a void event, and a plain member took only the newest two rotations from a relay. So it never learned the address.

**The fix.** A reader lists the rotations of everyone whose term is over, and fetches the void events that they cite (`chat/void_search.rs`).
It also follows the past of a former admin's newest events, which may hold the void grant of another rotator. An independent review found that case (`void-grant-hides-a-rotation`).
A follower lists only those since its mark. If a signer has published too much there, or a rotation's past cannot be found, the pages from that term say that they
are incomplete. The first fix took the newest 16 events of former staff, which failed when the moderator had simply gone on working.
A signer can also have stock relays delete her envelopes. So a steward cites each void rotation that it has opened, up to eight of one signer, which makes it part of the log
(`steward/void_rotations.rs`). A link to such a rotation is now followed even if the rotation arrives after it.

**Tests.** `hostile::whole_pages::a_void_rotation_is_found`, `hostile::whole_pages::former_staff_`, and the story `delivery/under_a_void_rotation`.

**The cost.** In a community with former staff, each start makes two more searches, and a run's first page waits for them. That page also downloads all the rotations
that they ever signed. Hostile ones can add about 256 KB each and 4 MB in all, plus the page that exceeds it. Each can also get 256 KB of void events cited.

**What is left.** If the signer deletes the rotation before any steward has opened it, nothing on the relays shows that it existed, and a new device reads without a mark.
`hostile::whole_pages::a_void_rotation_that_no_steward_saw` shows it.
