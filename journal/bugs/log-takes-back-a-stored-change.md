# The log took back a list of relays that all relays had stored

**Found by** a model that tested the client from outside.

**How it showed.** The relays stored the owner's new list, and their answers were held back. After 17 s her app's log lacked it, until they were heard again.

**Cause.** A delayed list is taken out of the fold, since it could hide its rivals. That happened before any relay had been read.

**Fix.** While the device is still on the old relays, the list stays until a quorum has been read without it. A fill waits while an event is out of the fold, since it would otherwise find no targets and fail.

**Test.** `hostile::unpublished::a_list_of_relays_stays_in_the_log_while_the_relays_that_stored_it_are_silent`.

**What is left.** An unanswered change of owner is still taken out at once, and comes back when a relay shows it. Treating it like a list failed two tests of `old_decisions`: the reading that comes first is made without listening to the old owner, so her later bans were missed.
`hostile::open_bugs::a_change_of_owner_stays_in_the_log_while_the_relays_that_stored_it_are_silent` is expected to fail.
