# Former staff can mark pages with junk (partly fixed)

**How it showed.** Former staff published over 256 KB at the address of rotations. Every read that reached back to their term exited with 4, and a change of relays needed `--anyway`.

**The cause.** A reader stops listing their rotations at that budget, and could not tell whether a real void one lay below.

**The fix.** It then reads all the [attestations](made-up-rotation-marks-pages.md) of that signer's rotations, which hold each one that was used. So it also finds a real one under the junk.
An admin's junk may also hide her void grant to another rotator. So an attestation holds the rotator's grants, and is at an address of each of their signers too.

**Tests.** `hostile::attestations::a_former_moderators_junk` and `a_former_admins_junk`, `hostile::traces::a_former_admins_junk_does_not_hide`, and `hostile::whole_pages::former_staff_who_bury`.

**The cost.** Up to 1,024 attestations from each relay, in a run that reads history after such junk.

**What is left.** These pages stay marked, and lack nothing:

- The rotations of the signer and of those whom they appointed have over 1,024 attestations.
- The community is older than attestations.
- The community has over 1,000 members, where not every sender attests. There one envelope that names a made-up rotation also marks its page. With every sender attesting at any size, that page was whole. It was undone, because by arithmetic it adds a third to the envelopes of a ban wave, whose deadlines matter more and are hard to keep already.
  `hostile::attestations::an_envelope_that_only_names_a_made_up_rotation_marks_no_page_of_a_large` is expected to fail.
