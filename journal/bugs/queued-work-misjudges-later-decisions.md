# Queued staff work misjudged other decisions

**Found by** a model that tested staff work from outside, on real processes.

| Story | How it showed | Cause | Fix | Test, in `hostile::lost_powers` |
| --- | --- | --- | --- | --- |
| `queued-role-outlives-a-demotion` | A queued `role give` reached a moderator after her demotion, which would have taken that role | A demotion settled only ranks | It sets a queued gift of a closed role aside | `a_queued_role_does_not_outlive` |
| `queued-kick-overrules-an-approval` | A queued kick put out someone whom a junior had kicked and the owner had let back | Only the kicker's rank was asked for | The approver's counts too | `a_queued_kick_overrules_no_seniors_approval` |
| `queued-grants-need-no-replace` | Offline, a second grant lowered the first with no `--replace`. `demote` said that there was no role, and the grant went out | Both looked at the log alone | They look at the queue too | `a_grant_behind_a_queued_one` |
| `offline-demotion-keeps-queued-role` | A queued demotion left the role that was queued ahead of it | Her own gift passed for a later decision | It counts as known | `an_offline_demotion_takes` |

**Cost.** None.
