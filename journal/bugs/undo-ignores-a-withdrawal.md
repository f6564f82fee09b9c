# Undos and takes ignored a withdrawn ban

Found by a model that tested [the fix which brought in withdrawals](two-undos-leave-a-ban.md).

**How it showed.** A rogue withdrew one of an account's two bans. Undoing the rogue did nothing, so a later undo of the other ban freed the account. A take left an account banned whose bans were all void or withdrawn. A withdrawn ban went on making invites need approval. An entry that both unbanned and withdrew named a ban as if it were an account.

**Cause.** A withdrawal is an unban that names a ban's id. Four readers of unbans knew only of accounts.

**Fix.** An undo reverses a withdrawal as it does an unban, by a stand-in, and a withdrawal counts only if it is not in that stand-in's past. A take lifts the bans of whoever has only withdrawn ones left. The log divides an unban's targets. Invites pass over a withdrawn ban, though a steward on 0fc936e does not.

Withdrawing the withdrawal was rejected: staff could make a chain of any length, which every undo would have to follow.

**Tests.** In `hostile::undoing`, the first four with `withdr` in their names. Each failed before.

**Cost.** As with any ban that an undo puts back, a pardon then takes the undoer's rank.

## Still open: `withdrawn-ban-keeps-its-rank`

A senior's withdrawn ban is still unlifted in the fold, so the junior who made the other ban cannot lift it. Any senior can. Lifting both and banning again was tried first, and gave the undoer's rank to the ban that stayed. To end it, the fold would have to know of withdrawals, and clients on 0fc936e would then disagree on who is banned. The expected failure is `a_seniors_withdrawn_ban_does_not_stop_a_juniors_pardon`.
