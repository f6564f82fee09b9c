# An older program's message can be left out with no mark

**How it shows.** A reader cannot get the keys of an epoch, and only programs from before attestations wrote under it. No staff but its rotator have opened it with a newer program.
The rotator has also been purged, or ran an older program in a community that a newer one founded. The read lacks those messages and exits with 0.

**Cause.** Only an [attestation](made-up-rotation-marks-pages.md) tells a reader that an epoch which it cannot open was really used, and those programs write none.

**What was done.** [The rotator's word now counts](unattested-message-unmarked.md), and in an older community her rotation does.
Links now have another checksum, which older programs do not take, and those already refuse a home that this one has opened. So none can get into a community that is founded from now on. Links of the earlier form are still read.

**What is left.** Communities that have had links of the earlier form, whose members may still run older programs.

**Why no fix is possible there.** Take two histories. In one, the rotation is real, an older program wrote under it, and the relays withhold the keys. In the other, its signer made it up and published random bytes as keys and as messages.
A reader without the key cannot tell the bytes apart, so it must mark both or neither. To mark both, even after a purge, would let any former staff mark pages for good, with no remedy at all.

**Tests.** `cargo test -p folkmoot-protocol --test wire a_link_of_the_earlier_form`. The two of `hostile::unattested::an_older_programs_message` show the limit.

**Cost.** A format changes. Any earlier program says of a new link that it is damaged, also for an older community, and must be updated to join or to recover by it.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found no fix either, so this is a limit in the threat model.

[The switch of format](../one-switch-of-format.md) does not reach these programs' past messages, which stay as they are. It ends new cases only where such a program stops at an action that it cannot read, which was not tried.

**How it ended.** The owner can now [accept a loss](heirs-retire-drops-posts.md#a-purge-is-no-acceptance), so a doubt can outlast a purge and still be ended. In a community that is older than attestations such a page stays marked until she does (`an_older_programs_message_still_marks`).

The other half was a community founded with attestations that such a program had joined. No release could make one: 8d005a7 has no attestations, and 0.1.0 has both those and the links that 8d005a7 cannot read. Its test, which posted with no attestation in a new community, is gone.
It was proposed to imply an attestation for every rotation before the switch of format. That would let former staff mark pages in every community of 0.1.0 to a0c9632e, for the sake of none.
