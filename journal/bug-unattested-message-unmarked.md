# A message with no attestation that counts is left out with no mark (open)

**How it shows.** A reader cannot get the keys of an epoch. The only messages under it are by its rotator, who has since been removed, or by programs from before [attestations](bug-made-up-rotation-marks-pages.md).
The read lacks them and exits with 0, and the owner's copy takes the epoch for unused too. With the keys in reach they are read as ever.

**The cause.** The reader sees just what it sees when removed staff make up a rotation, attest to it, and name it in an envelope.

**What could be done.** For the rotator's own messages, nothing but to let every banned moderator mark pages again. For older programs, the genesis could say that a community has had attestations from its start,
and readers of any other would doubt every such epoch, as they used to. That changes the genesis, brings the old bug back for every existing community, and has not been tried.

**Tests.** `hostile::unattested::a_message_by_a_removed_rotator` and `a_message_from_an_older_program` are expected to fail.
