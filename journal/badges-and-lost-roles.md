# Roles without permissions, and losing a role

**The problem.** People use a role such as "Contributor" as a badge. Any rank made its holder staff, so she posted through lockdowns and could read every request to join.
Giving the badge to a moderator demoted him in silence. Deleting a role left its holders all their powers, under "No role".

## Who is exempt

The fold had to stay as it is, and stored announcements by such holders had to stay too.

| Option | Verdict |
| --- | --- |
| Exempt only terms with a permission | Alone, it hides their earlier announcements, since a reader judges history afresh. `hostile::roles` has a test for that |
| A new permission to post | Released programs refuse an unknown bit, and everything after it in the log |
| A date from which the new rule holds | Communities upgrade at different times, and signers choose their dates |
| Tell new grants from old by the request key | Chosen |

A badge should not carry the request key anyway, and earlier programs sealed it into every grant if they had it. So a holder of either kind is refused when sending, and hidden when read live.
In history, what the holder of an old grant posted is marked as unverified, as former staff's posts are.

Two things are left. With an altered program, the holder of an old grant can still put marked posts into history, until she is demoted and given the badge again.
And a badge still has a rank, so the parts that decide whose envelopes to read first, or to wait for, count its holder as staff.

## One role at a time

Several terms can sit at once, but one is shown and a demotion ends them all. Until a format can end one term, a grant that would cost a role needs `replace`.
A promotion passes without it, so that scripts which make a moderator an admin keep working.

We first thought that only a lowering loses a role. But two roles of equal rank both sat, and the lower id decided which was shown. The second now ends the first.
A badge that was queued offline could also demote someone who had been made a moderator meanwhile. It is now set aside.

## Deleting a role

Having the fold end a deleted role's terms would change stored rosters, and let whoever may edit roles demote their seniors. So the deleter signs a demotion for each holder first,
and is refused if she may not. That costs one event for each, and the rotations that follow demotions. A grant that races the deletion still counts, and its holder is shown as having a deleted role.
