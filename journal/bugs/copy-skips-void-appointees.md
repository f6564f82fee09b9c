# A copy left out the keys of someone whose appointment was void

**How it showed.** An admin appointed a moderator while her own demotion was on its way. He rotated, and a member sent under that key. After a move, or after
each relay had been wiped and refilled, no new device could open the message.

**Cause.** A copy of the log takes the envelopes of present and former staff. Someone whose only grant is void counted as neither, so his wraps stayed behind.

**Fix.** It also takes those of whoever has rotated under a grant that the end of a term made void. A grant that never traced to the owner does not count for this.

**Tests.** `hostile::whole_moves::a_move_keeps_the_keys` and `hostile::whole_moves::refills_keep_the_keys`.

**Cost.** Former admins can have junk copied under more keys than their own. They could already do so under their own.
