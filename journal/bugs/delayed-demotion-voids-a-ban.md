# A delayed demotion voided a ban that was saved days later

**Found by.** A model that tried to break the fixes from outside.

**How it showed.** The line dropped as an admin's demotion was signed. Two days later she banned someone. The owner's next command published the demotion, and the banned account read on.
A delayed hand-over also went to an heir who had since been banned (`delayed-hand-over-crowns-the-banned`).

**Cause.** The [review](../delayed-decisions.md) asked of an ending only whether there was a later grant, and of a hand-over only whether there was another.

**Fix.** An ending is signed anew if its target, or anyone whom they appointed, has since removed or restricted someone. A hand-over is dropped if its heir is out. Nothing is signed or sent until the review is over.
An ending that would void only admissions, invites or other edits goes out as it is, since those were done after it was decided.

**Test.** `hostile::old_decisions::a_delayed_demotion_voids_no_ban` and `a_delayed_hand_over_does_not_crown_the_banned`.

**Cost.** The review of an ending waits up to 5 s for what its target has published.
