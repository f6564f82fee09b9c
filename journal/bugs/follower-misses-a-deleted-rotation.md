# A follower is told of no gap under a deleted rotation

This is what was left of [staff deleting a rotation](sitting-staff-delete-a-rotation.md).

**How it showed.** While a follower was away, a moderator rotated, a member sent, and the moderator had the stock relays delete her envelopes. The follower came back, and got neither the message nor word of a gap.

**The cause.** Only pages of history and changes of relays read traces.

**The fix.** After any absence, a follower reads the traces of that time in its channels, and stores no mark until it has. It then knows of the rotation, and reports a gap after ten minutes without its keys.
A relay that was out of reach is asked when it is back, also in a later run. If three have not answered, and one of those is connected, it reports a gap, as a page would. An independent review found both cases.
At first only absences of over a minute counted, since they were told from the time between the relays' answers. Now a start or a lost quorum is one too.

For mentions in other channels, it reads the newest attestations of that time for each of the sitting staff, before it stores the mentions' mark.

**What is left.** That search can miss a mention in three cases. Sixteen members have since attested to another rotation by the same signer. The device is new, and so has no absence to read. Or the community has over 1,000 members and the rotation moved no channel, so that nobody attested to it.

| Considered | Why not |
| --- | --- |
| Read every channel's traces, or every attestation | In slow talk that is nearly as much as all that the community has said meanwhile, for each member who returns |
| Leave a trace at an address of the member who is mentioned | It must outlast rotations, so banned accounts could see who mentions whom |

**Test.** `hostile::traces::a_follower_who_returns`, `so_is_one_who` and `nor_can_a_strangers_junk`. `nor_can_accomplices` is expected to fail.

**Cost.** Where a relay lacks feeds and there are staff beside the owner, a return makes one more request of each stock relay for the traces, and one of every relay for the attestations. That takes 32 from each relay, and is repeated if they come from fewer than 16 members. With 80 speakers under three rotations, such a start downloaded 0.5 MB in all. No send waits for either request.
Three relays that are 10 s late at a return give a gap, though nothing may be missing.
On an earlier commit the first request made `stock_tricks::a_moderators_large_*` fail, by shifting the timing on [a line that another bug kept full](heap-keeps-the-owners-line-full.md).
That test is unchanged, and the other bug has since been fixed.
