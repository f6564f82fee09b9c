# Approving a name admitted its namesake

**How it showed.** Two applicants were both called bob. An admin approved the real one by his key, and a moderator's `moot approve bob` then admitted the impostor.
`moot decline bob` turned down the real one once the impostor had been declined.

**Cause.** These two commands looked for a clash only among those who were still waiting.

**Fix.** They use the same lookup as every other command, which knows each name in the log and on stored posts.
That lookup now also knows the name in every request to join that the client has read in this run, answered or not. Staff read the recent requests at each start.

**Tests.** `disk/approve_admits_a_namesake` and `disk/decline_hits_a_namesake`.

**Cost.** An applicant and a member who share a name must be given as `name#key`.
