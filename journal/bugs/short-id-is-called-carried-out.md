# Cancelling by the start of an id said that the work had been carried out

**How it showed.** Every other command takes the start of an id. `moot outbox --cancel e5be68b2` answered "nothing with that id is queued here: it has been carried out, or another running `moot` has it". The message was still queued, and would have been sent.

**Cause.** Whatever was not a whole message id was read as the number of a staff action, which then matched none.

**Fix.** The start of an id is looked up among the queued messages and staff actions. One that fits several is refused, with the choices.

**Test.** `e2e::queued::what_is_queued_can_be_cancelled`.

**Cost.** None.
