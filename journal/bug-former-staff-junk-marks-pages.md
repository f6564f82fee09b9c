# Former staff can mark pages with junk (open)

**How it shows.** Former staff publish over 256 KB at the address of rotations. Every read that reaches back to their term exits with 4, and a change of relays needs `--anyway`.

**The cause.** A reader stops listing their rotations at that budget, and cannot tell whether a real void one lies below.

**Test.** `hostile::attestations::former_staff_cannot_mark_pages_with_junk`, which is expected to fail.
