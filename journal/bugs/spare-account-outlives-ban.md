# Someone who was banned came back by an account that had joined and left

**How it showed.** One person joined twice by one invite, and left with the second account. When the first was banned, the second asked to join by the same link, and was let in without approval. It had been on no list of members for staff to notice.

**The cause.** [The wait for approval](invite-outlives-ban.md) spared every account that had been a member before.

**The fix.** It spares only an account whose last removal is a ban that has been lifted, since staff have decided on that one.

**Test.** `hostile::invites::a_spare_account`.

**The cost.** An honest member who left, and comes back by a link that a banned account came by, waits for approval as a newcomer would.
