# Leaves are batched like bans

## The problem

Above 1,000 members a leave waited up to ten minutes for a rotation to ride with, and the leaver read on.

## The decision

In a scope of any size a lone leave is rotated out at once. Later ones share a rotation 42 s after the last. From 14,000 members on that time is 3 ms for each member, up to two minutes.

The figures are for a community that people never stop leaving, as Tidewater at its peak. They are worked out from a rotation's measured 7 KB for each member who is online, and were not played at that size.

| Batch | A leaver reads on | Epochs a day | Each online member's download a day | Epochs in the `tidewater` scenario, whose limit is 12 |
| --- | --- | --- | --- | --- |
| 600 s, as before | 10 minutes | 144 | 1 MB | 11, measured |
| 38 s, as bans | 38 s | 2,274 | 16 MB | about 15 |
| 60 s | 1 minute | 1,440 | 10 MB | 13 |
| **120 s** | 2 minutes | 720 | 5 MB | 12 |

So the largest communities cannot have the bans' 38 s within that limit, and every later cost that grows with epochs would come 16 times as soon. A smaller one seldom has two leaves in a batch, so it pays one rotation for each leave.

The shortest batch is 42 s and not 38, since returners are let in every 38 s. Accounts that come and go then add no rotations to those of their returns, and `hostile::churn::members_who_leave_and_rejoin` still holds.

## What is left

A leaver reads on for the rest of a batch, and for as long as no steward is online. Only a rotation for each leave would end that, and any member could force those.
