# A returner got only the newest 32 mentions of everyone

**Found by** a model that reviewed the documented limits.

**How it showed.** After 70 such mentions, a member who had been away was notified of 32.

**Cause.** One number bounded both the searches under way and the calls that were fetched at all.

**Fix.** Up to 500 are fetched, as many as of other mentions, and 32 at a time with the newest first. The bound of 30 days stays.

**Test.** `hostile::role_mentions::old_calls_are_not_dropped`.

**Cost.** A returner or a new device makes up to 500 small queries, and the record of those heard grows to 52 KB.
