# Undos and takes ignored a withdrawn ban

Found by a model that tested [the fix which brought in withdrawals](two-undos-leave-a-ban.md).

**How it showed.** A rogue withdrew one of an account's two bans. Undoing the rogue did nothing, so a later undo of the other ban freed the account. A take left an account banned whose bans were all void or withdrawn. An entry that both unbanned and withdrew named a ban as if it were an account.

**Cause.** A withdrawal is an unban that names a ban's id. Three readers of unbans knew only of accounts.

**Fix.** An undo reverses a withdrawal as it does an unban, by a stand-in, and a withdrawal counts only if it is not in that stand-in's past. A take lifts the bans of whoever has only withdrawn ones left. The log divides an unban's targets.

Withdrawing the withdrawal was rejected: staff could make a chain of any length, which every undo would have to follow.

**Tests.** In `hostile::undoing`, the three with `withdr` in their names. Each failed before.

**Cost.** As with any ban that an undo puts back, a pardon then takes the undoer's rank.
