# Queued work was set aside wrongly, or overruled a newer ban

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** All of `revoke A B` was set aside because another had revoked A. A plain ban on another device settled a purge (`queued-purge-is-dropped-after-own-ban`). A target lapsed `role take` by picking the role (`target-lapses-a-queued-role-take`). `ban --keep-invites` reopened an invite that a later ban had closed (`queued-ban-reopens-past-a-newer-ban`).

**Cause.** Only kicks and bans were divided, and the rules for what overtakes what lacked these three cases.

**Fix.** Every command that names several accounts or fields is divided. A ban settles a purge only if it purges. The giving of an open role spares nobody. Any ban overtakes a reopening.

**Test.** `hostile::queued_work::a_queued_revoke_or_unban_of_two`, `hostile::queued_work::a_queued_purge`, `hostile::queued_work::its_target_cannot_lapse`, `hostile::queued_work::a_queued_ban_reopens_no_invite`.
