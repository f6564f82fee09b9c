# A queued `--revoke-invites` missed the invite that its target came by later

**Found by.** The model that made queued demotions take their roles at signing.

**How it showed.** A ban with `--revoke-invites` was queued offline. Meanwhile its target joined, or left and came back, by another invite. That one stayed open.

**Cause.** The invites were chosen when the command was typed. With none known, the wish to revoke was not even stored.

**Fix.** `StaffCommand::Revoking` always carries the wish. `signing/steps.rs` adds the invites that its targets have last come by when it is signed. The record is the old one, so commands in stored homes gain that too.

**Test.** `hostile::lost_powers::a_queued_revocation_misses_no_later_invite`.

**Cost.** None. At first each such ban took an event of its own, as a model that tried to break the fix found (`revoking-bans-do-not-batch`). `bans_that_revoke_invites_share_their_events` guards that.
