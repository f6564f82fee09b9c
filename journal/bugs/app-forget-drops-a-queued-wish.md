# The app's `forget` dropped a queued leave, role drop or block

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** Offline, the call was accepted, and then `forget` succeeded without `force`. She stayed a member, kept the role, or had no block on any device.

**Cause.** It looked only at `Status::unsaved`, which counts messages and staff work. [The command's fix](forget-drops-a-queued-leave.md) covered only the command, and only a leave.

**Fix.** The app also refuses while the relays lack her leave, or she has a request for a role. The app and the command refuse while the relays lack a choice about a conversation, which `Status::untold_choices` counts.

**Tests.** The story `app/forget-drops-a-queued-wish`, and `e2e::bad_day::nor_is_a_block`.

**Cost.** `forget` needs `force` while a request for a role waits for a steward, even if the relays have it.
