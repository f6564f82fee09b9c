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

**If no steward saw it.** The signer could delete the rotation before any steward had opened it, and a new device then read without a mark. Each sender's [attestation](made-up-rotation-marks-pages.md) now holds
a copy of the rotation, and readers look there. The keys are deleted too, so the message cannot be read, but the page says so. That takes one more search at each start, if the community has former staff and a relay without feeds.
`hostile::whole_pages::a_void_rotation_that_no_steward_saw` and `hostile::attestations::a_deleted_rotation` show it.

An independent review buried those attestations under 1,200 by one member. A reader now leaves out a member once it has eight of theirs, takes a stranger's copies for junk, and marks the page if it still cannot get through:
`hostile::attestations::one_members_attestations` and `a_stranger_cannot_bury`.

[Traces](sitting-staff-delete-a-rotation.md) cover what that search does not: a signer with [16 accomplices](accomplices-bury-a-rotation.md), one whose own grant was void and is deleted too, and a rotation that moved no channel among over 1,000 members.
