# Backdated reactions got round a timeout

**How it showed.** A member who was timed out dated a reaction before the timeout. History showed it like any other, where a post would have been marked.

**The cause.** A reaction has no place for a mark, and restrictions let it pass.

**The fix.** It is left out, as a removed author's is, while the timeout lasts. In a lockdown that is done only if its key or head shows that it came afterwards.
Anything more would take every member's earlier reactions out of history during each lockdown.

**Tests.** `hostile::restrictions::a_backdated_reaction`.

**The cost.** A timed-out member's honest reactions are missing from pages that are first fetched during the timeout, until they are fetched again.
