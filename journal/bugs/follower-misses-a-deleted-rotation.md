# A follower is told of no gap under a deleted rotation

This is what was left of [staff deleting a rotation](sitting-staff-delete-a-rotation.md).

**How it showed.** While a follower was away, a moderator rotated, a member sent, and the moderator had the stock relays delete her envelopes. The follower came back, and got neither the message nor word of a gap.

**The cause.** Only pages of history and changes of relays read traces.

**The fix.** After any absence, a follower reads the traces of that time in its channels, and stores no mark until it has. It then knows of the rotation, and reports a gap after ten minutes without its keys.
A relay that was out of reach is asked when it is back, also in a later run. If three have not answered, and one of those is connected, it reports a gap, as a page would. An independent review found both cases.
At first only absences of over a minute counted, since they were told from the time between the relays' answers. Now a start or a lost quorum is one too.

For mentions in other channels, it reads the attestations of that time for each of the sitting staff, before it stores the mentions' mark.
At first it read only the newest, which sixteen accomplices could bury. In a community of up to 1,000 it now reads them all, or reports a gap.

**What is left.** A larger community still reads only the newest, and its senders do not attest to a rotation that moves no channel. A new device has no absence to read.
Either way it takes that nobody who saw the rotation has been online since, because whoever holds it hands it round again.

| Considered | Why not |
| --- | --- |
| Have a returning steward read all traces, once for everyone | It does nothing for a follower who is back before any steward, which is what the test plays. Where it would add most, in a large community, a night's traces are millions. Reasoned, not built |
| Read every channel's traces, or in a large community every attestation | In slow talk that is nearly as much as all that the community has said meanwhile, for each member who returns |
| Leave a trace at an address of the member who is mentioned | It must outlast rotations, so banned accounts could see who mentions whom |

**Test.** `hostile::traces::a_follower_who_returns`, `so_is_one_who` `nor_can_a_strangers_junk` and `nor_can_accomplices`. `nor_can_they_in_a_large_community` is expected to fail.

**Cost.** Where a relay lacks feeds and there are staff beside the owner, a return makes one more request of each stock relay for the traces, and one of every relay for the attestations. In a small community that brings one envelope, from each stock relay, for each speaker and each missed rotation that the owner did not make. In a large one it takes 32 from each relay, and is repeated if they come from fewer than 16 members, which came to 0.5 MB. No send waits for either request.
Three relays that are 10 s late at a return give a gap, though nothing may be missing.
On an earlier commit the first request made `stock_tricks::a_moderators_large_*` fail, by shifting the timing on [a line that another bug kept full](heap-keeps-the-owners-line-full.md).
That test is unchanged, and the other bug has since been fixed.
