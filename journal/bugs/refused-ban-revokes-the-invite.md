# A ban that was refused still revoked the invite

**How it showed.** `moot ban --revoke-invites` of someone who ranked too high reported only the refusal, but the invite was revoked. So it was in the app, and when a queued ban was set aside or cancelled.
`moot demote` of two members, `reissue` and `undo` likewise reported one refusal, and not the steps that had been carried out.

**Cause.** The revocation was a command of its own, and was given first. Whoever gave several commands stopped listening at the first error.

**Fix.** A removal and its revocation are one command, `StaffCommand::WithEdits`, which is checked, queued, cancelled and signed as a whole.
The other steps stay apart, because one target must not be able to save the rest from a demotion. `Community::staff_all` waits for all of them, and its error lists what was done, what was not and what is still queued. Its first version lost a refusal if the wait for another step ran out.

**Tests.** `disk/refused_ban_revokes_the_invite`, `disk/refused_queued_ban_revokes_the_invite`, `disk/refusal_hides_what_was_done` and `disk/queued_step_hides_a_refusal`.

**Cost.** There is a new kind of record in the queue, which older versions cannot read. A ban that revokes an invite shares its log entry with no other ban.
