# A made-up ban makes an invite need approval

**How it showed.** In an independent review, a moderator admitted a made-up account by the owner's invite, and banned it. Every newcomer by that invite then needed approval, also after the moderator was banned.

**The cause.** A limited invite [needs approval](invite-outlives-ban.md) while one of its users is banned, and any moderator can say that an account came by any invite.

**An attempt that failed.** We left out a ban if its signer had also admitted its targets, and had since been kicked or banned. The test then passed. But a moderator who runs a steward often admits a raider and then bans him.
Once she was banned herself, say for a stolen key, that raider came back by his old link and read on. That is worse, so we undid it. `hostile::invites::a_real_ban_still_closes` fails with that change.

**Why no rule over the present log can do better.** The two stories leave the same events: an admission by the invite, a ban, and the ban of their signer. She holds the made-up account's key, so she can also sign whatever a real one would.
Only the invite's own signature in the request to join tells them apart, and admissions do not carry it.

**What is left to try.** An admission could carry that signature for each account, which is 64 more bytes and a format that older programs refuse. Every admission so far lacks it, so the raider above would still come back wherever he joined
before the change. We have not built that.
If admissions without it went on counting, the moderator would simply sign one of those. So it could protect only invites that are made after such a change, and only from a moderator who has never seen their link.

Nobody gets in who should not, and a moderator can do the same openly, since she may edit any invite. A pardon of the made-up account ends it, and so do `moot reopen` and a new invite.

**Test.** `hostile::invites::a_made_up_ban` shows the limit.

**Cost.** None, since no fix was kept.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found no fix either, so this is a limit in the threat model.
