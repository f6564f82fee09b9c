# An older program's message can be left out with no mark (open)

**How it shows.** A reader cannot get the keys of an epoch, and only programs from before attestations wrote under it. No staff but its rotator have opened it with a newer program.
The rotator has also been purged, or ran an older program in a community that a newer one founded. The read lacks those messages and exits with 0.

**What was tried.** [The rotator's word now counts](bug-unattested-message-unmarked.md), and in an older community her rotation does. That leaves only these two cases.

**Why they are left.** A reader is sent the same bytes as when the rotation is made up. To mark it would let any former staff mark pages for good, with no remedy at all.
Programs from before attestations would have to be shut out of newer communities to end the second case. That takes a new form of link, and has not been tried.

**Test.** `hostile::unattested::an_older_programs_message` is expected to fail.
