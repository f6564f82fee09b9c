# A key from another community was reported as removed

**How it showed.** `moot kick KEY`, with a key that had never been in the community, exited with 0 and reported a lockout. An account has another key in each community, so a moderator of two who forgot `-c` was told that a spammer was gone.

**Cause.** A whole key was never looked up.

**Fix.** `kick`, `timeout`, `unban`, `undo` and `channel remove` refuse a key that the log has never admitted or banned. `ban` and `grant` do have an effect on one, so they warn. The app offers only accounts that it knows.
An independent review found that the local API still called the same actions saved. It now refuses them by the same rule.

**Tests.** `e2e::bad_day::a_key_from_another_community` and `hostile::foreign_keys`.

**Cost.** None.
