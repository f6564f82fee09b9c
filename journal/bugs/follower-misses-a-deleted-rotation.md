# A follower is told of no gap under a deleted rotation

This is what was left of [staff deleting a rotation](sitting-staff-delete-a-rotation.md).

**How it showed.** While a follower was away, a moderator rotated, a member sent, and the moderator had the stock relays delete her envelopes. The follower came back, and got neither the message nor word of a gap.

**The cause.** Only pages of history and changes of relays read traces.

**The fix.** After any absence, a follower reads the traces of that time in its channels, and stores no mark until it has. It then knows of the rotation, and reports a gap after ten minutes without its keys.
A relay that was out of reach is asked when it is back, also in a later run. If three have not answered, and one of those is connected, it reports a gap, as a page would. An independent review found both cases.
At first only absences of over a minute counted, since they were told from the time between the relays' answers. Now a start or a lost quorum is one too.

For mentions in other channels it first read the newest attestations for each of the sitting staff, which sixteen accomplices could bury. Reading all of them mended that up to 1,000 members. A larger community has too many, and a new device read none.

Now a mention leaves a trace of its own, at an address that about 512 to 1,000 members share. A returning member reads that address and his private channels' traces, so the cost is that of a small community at any size.
A new device reads them from its admission on. This replaced both searches of attestations.

| Considered | Why not |
| --- | --- |
| Have a returning steward read all traces, once for everyone | It does nothing for a follower who is back before any steward, which is what the test plays. Where it would add most, in a large community, a night's traces are millions. Reasoned, not built |
| Read every channel's traces, or in a large community every attestation | In slow talk that is nearly as much as all that the community has said meanwhile, for each member who returns |
| Leave a trace at an address of the member who is mentioned | It must outlast rotations, so banned accounts could see who mentions whom. An address for a group shows only that a member mentioned one of its hundreds |
| Put an attestation at prefixes of its rotation's id, and ask for all the prefixes that no known rotation has | It takes 16 more addresses on each, and 240 in the filter for each known rotation. Reasoned, not built |

**Test.** `hostile::traces::a_follower_who_returns`, `so_is_one_who` `nor_can_a_strangers_junk` and `nor_can_accomplices`. Of the later ones, `nor_can_they_in_a_large_community` and `a_new_device_is_told` failed before the groups.

**Cost.** Where a relay lacks feeds and there are staff beside the owner, a return makes two more requests of each stock relay. No send waits for either. A sender leaves one more trace for each group that she mentions, at most every ten minutes.
Three relays that are 10 s late at a return give a gap, though nothing may be missing.
On an earlier commit the first request made `stock_tricks::a_moderators_large_*` fail, by shifting the timing on [a line that another bug kept full](heap-keeps-the-owners-line-full.md).
That test is unchanged, and the other bug has since been fixed.
