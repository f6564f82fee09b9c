# An undo missed an unban beside a withdrawal

Found by a model that tried to break [the fix for withdrawn bans](undo-ignores-a-withdrawal.md).

**How it showed.** A rogue undid a ban of two accounts, one of which someone else had banned too. That frees the one and withdraws the ban for the other. In one run of two those were separate entries.
`undo --entry` of the unban then exited with 0 and no steps, and the freed account stayed so after the withdrawal was undone as well.

**Cause.** A withdrawal names a whole ban. So the first undo passed over a ban that was still withdrawn, and the second over one that was lifted.

**Fix.** When an unban is undone, a later withdrawal by the same signer does not count for those whom it freed. One by another, or an earlier one, still does.

**Tests.** `hostile::undoing::a_rogues_unban_and_withdrawal`, which failed before, and `undoing_an_unban_puts_back_no_ban`.

**Cost.** None. The fold is unchanged.
