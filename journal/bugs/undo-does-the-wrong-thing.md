# An undo took too much, left things behind or misdescribed them

Found by three models, which tested removals and the core from outside, and ran a community by the manual.

**How it showed.** See the table.

**Cause.** Each step judged by one entry, or by the present state, where it needed the account's history or the state after the undo.

**Fix.** `audit/admissions.rs` says to which entries an account owes its place.

| Name | What happened | What happens |
| --- | --- | --- |
| `undo-takes-what-was-held-before` | A role was taken from someone who also had it from the owner | It goes only if every admission since the last removal is undone |
| `undo-hides-a-readmission` | A kicked account that a rogue's grant had brought back was not listed | It is, as let in by them |
| `undo-leaves-role-holders` | Those who picked a role that a rogue had opened kept it | They lose it |
| `undo-reopens-a-raid-link` | A revoked link admitted anyone again | It needs approval |
| `undo-leaves-a-purge` | A purge on top of another's ban was not undone or listed | The bans are lifted and a plain one is signed, or it is listed for a senior |
| `undo-forgets-a-deleted-channels-members` | Places in what the undo restores were not listed | They are |
| `undo-unbans-the-stolen-key` | Undoing a moderator's purge lifted the ban that a take of ownership had made | That ban counts as another's |
| `undo-hides-a-rogues-guest`, `undo-hides-what-a-puppet-did` | Those who came by a rogue's invite, and appointees who had acted, were not listed | They are. The appointees need undos of their own, since they may be honest |
| `undo-skips-a-private-channels-texts` | From outside a private channel, its renaming was neither undone nor listed | It is listed |
| `log-gives-the-wrong-name` | A renaming showed the present name | It shows both |

Lifting and banning again did not end the purge at first: a lifted ban still counted as one that purges until its target was readmitted.

**Test.** One for each, in `hostile::undoing`.

**Cost.** Someone who was given a role by hand while a rogue had it open loses it too, since the log does not tell a gift from a pick. The undo's steps name them.
