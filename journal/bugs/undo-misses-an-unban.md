# An undo misses an unban beside a withdrawal (open)

Found by a model that tried to break [the fix for withdrawn bans](undo-ignores-a-withdrawal.md).

**How it shows.** A rogue undoes a ban of two accounts, one of which someone else has banned too. That frees the one and withdraws the ban for the other. In one run of two those were separate entries.
`undo --entry` of the unban then exited with 0 and no steps, and the freed account stayed so after the withdrawal was undone as well.

**Cause.** Not traced. By reading, the first undo passes over a ban that is still withdrawn, and the second over one that is lifted.

No fix has been tried.
