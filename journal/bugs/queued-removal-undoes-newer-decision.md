# A queued removal undid a newer decision

**How it showed.** A moderator's ban waited on her disk. The owner banned that account, pardoned it and let it in again. The queued ban was then signed without a warning. So was a queued demotion of someone whom the owner had since appointed again.

**Cause.** A removal gave way only to its own author's signature of it, so that its target could not make it lapse.

**Fix.** It also gives way to a newer decision by someone who ranks at least as high as its author. The target ranks lower, and so does anyone whom the target appoints.

| Queued | Gives way to |
| --- | --- |
| A ban | A pardon, or a grant |
| A kick | A grant, or a kick or ban after which the account was let back in |
| A removal from a private channel | An admission to that channel |
| A demotion or a resignation | A grant |

An admission to the community alone is no decision, since stewards sign one for anybody who leaves and comes back. A kick or a ban of many is set aside only for those who were spared, and the rest are removed.

Going through the other kinds of queued action found two more faults. A grant that only lowers someone gave way to anybody's decision, so its target's appointee could make it lapse. It now gives way only to equals and seniors.
An admission to a private channel was signed although the channel had been deleted, and now gives way to that.

**Tests.** `disk/queued_ban_undoes_newer_pardon`, `disk/queued_demotion_undoes_newer_grant`, and `hostile::queued_work`.
One older test there asserted that the owner's pardon does not stop an admin's queued ban. It now asserts that of a moderator's pardon.

**Cost.** None. A junior's pardon still does not stop a senior's queued ban.
