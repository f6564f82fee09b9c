# Forgetting a community dropped a queued leave

**How it showed.** `moot leave` said that it was queued. `moot forget`, which refuses while work is queued, then deleted it, and the account stayed a member.

**Cause.** A member who was leaving counted as one who had left.

**Fix.** It takes `--force` until the leave has taken effect. The app's dialog, which always forces, says so.

**Tests.** `e2e::bad_day::a_queued_leave`.

**Cost.** None.
