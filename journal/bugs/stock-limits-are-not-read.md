# A relay's limit held sends with no explanation

Known from the project's own list of issues.

**How it showed.** A stock relay that had passed its check began to refuse requests. Four ways were tried on real processes. With `auth-required:` or "too many concurrent REQs", sends and reads gave the relay's words. With `rate-limited:`, or strfry's bare notice of a bad request, they said only "catching up with the relays". In all four a read exited with 4, and a held send went out 6 to 13 s after the limit was lifted.

**Cause.** Other notices were dropped unread. Rate limits were left out of the explanation, because one from long ago stayed on record.

**Fix.** A notice of an error is kept as the relay's reason. A rate limit is forgotten when the relay next accepts an event, and is shown until then.

Reading the limits from NIP-11 was rejected: a member needs the same requests whatever a relay states, and the check of a new relay already tries them.

**Test.** `e2e::stock::a_limit_that_comes_later_is_named_and_its_hold_ends_with_it`.

**Cost.** None.
