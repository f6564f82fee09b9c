# After a restore, a member who had missed a rotation could not send

Found by the model that fixed [the owner's vouching](owner-vouches-before-her-log-is-back.md).

**How it showed.** Every relay was restored from before a rotation. The owner put her log back and left. A member who had missed that rotation waited until she and a steward were online together.

**Cause.** The log comes back from a disk, but pieces are kept only on relays. A steward who had the key saw nothing wrong. One who ran through the restore would also have built her next rotation on cohorts that no relay had.

**Fix.** A steward rotates once a majority of witnesses has denied a piece of the current epoch, which makes the missing cohorts again. When a majority of the relays has been wiped or restored, she forgets her cohorts and loads them afresh.

| Considered | Why not |
| --- | --- |
| Keep the pieces on a steward's disk | 34 MB among 40,000 members, and a write for each rotation |
| Rotate whenever most stores are younger than the epoch | Relays that were wiped in turn and refilled would cost a rotation of every private channel |

The secrets of the epochs in between still come only from a steward, and pages say so until they have.

**Tests.** `hostile::restored_relays::a_restored_relay_gets_the_ban_and_its_key` and `a_steward_who_runs_through_a_restore`.

**Cost.** One rotation for each scope whose pieces are lost, and one download of the cohorts by each running steward.
