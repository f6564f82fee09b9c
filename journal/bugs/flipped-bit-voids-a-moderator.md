# One flipped bit voided a moderator

**How it showed.** One bit flipped in the newest log entry on a moderator's disk. Their next ban was reported as a lockout, but nobody else counted it.

**Cause.** Stored entries were trusted. The changed one had a new id, so all that the moderator signed cited a parent that nobody else could accept.

**Fix.** Each entry is stored with a checksum, which covers its signature too, and is compared with its stored id. A damaged one is dropped, and fetched again.

**Tests.** `disk/flipped_bit_voids_a_moderator`, and the two `a_log_entry_…` tests in the runtime's `store::tests`.

**Cost.** Eight bytes for each entry, and one more hash of the log at each start. Entries that an earlier version stored are still read, and checked by their id alone. An earlier version cannot read the new ones.
