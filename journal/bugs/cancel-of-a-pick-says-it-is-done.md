# `outbox --cancel` said that a queued pick had been carried out

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** `outbox --json` lists a pick under its role's id. Cancelling that failed with "it has been carried out, or another running moot has it".

**Cause.** Only messages and staff work were looked for.

**Fix.** The refusal says to take it back with `role drop` or `role pick`. The relays may have the request, so only the opposite one ends it.

**Test.** `e2e::roles::members_pick_roles`.

**Cost.** None.
