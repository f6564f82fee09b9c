# A made-up ban makes an invite need approval

**This bug is open.**

**How it showed.** In an independent review, a moderator admitted a made-up account by the owner's invite, and banned it. Every newcomer by that invite then needed approval, also after the moderator was banned.

**The cause.** A limited invite [needs approval](bug-invite-outlives-ban.md) while one of its users is banned, and any moderator can say that an account came by any invite.

**What was tried.** Nothing yet. Nobody gets in who should not. A pardon of the made-up account should end it, and so does a new invite.

**Test.** `hostile::invites::a_made_up_ban` is expected to fail.
