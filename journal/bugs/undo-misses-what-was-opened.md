# An undo missed what its target had opened

**Found by** a model that tested staff work from outside, on real processes.

| Story | How it showed | Cause | Fix | Test, in `hostile::undoing` |
| --- | --- | --- | --- | --- |
| `undo-hides-who-came-past-a-lockdown` | Those who joined because a rogue had lifted a lockdown were not listed | Only invites were followed | They are listed | `an_undo_hides_nobody` |
| `undo-reopens-past-its-own-ban` | An undo banned an account again, and its links stayed open | It reopened the invites for a second ban, which put nobody out | It does so only if it puts nobody out | `an_undo_reopens_no_invite` |
| `demotion-misses-an-opened-role` | An admin opened a role of his, was demoted and undone, and read on | A demotion leaves open roles, and the undo took it only from those who got it meanwhile | It takes it from those who were demoted meanwhile too | `an_undo_takes_the_opened_role` |
| `opened-and-deleted-role-stays` | The same, if he deleted the role too | Nobody holds a deleted role, but its holders come back with it | Its roster is asked | `an_undo_takes_a_role_that_was_opened_and_deleted` |

**Cost.** The log does not say that a demotion was to keep the roles, so the last fix takes that one all the same. The dry run shows it. At first it also took the role from one who had only resigned (`undo-strips-one-who-resigned`).
