# A signed date at the end of time stopped clients

Found by a model that tested the client from outside, and by another that read it.

**How it showed.** With 2^64 - 1 as a date, each of these made a release panic:

| Who signs what | Who stopped | Where |
| --- | --- | --- |
| A moderator, two resets of a relay | Every client, at every start. Not even the owner could undo it | `log/custody.rs` |
| A member, an envelope that one relay takes | Whoever copies it, twice a second | `comparison/pass/tallied.rs` |
| An admin, a channel | Every steward that tallies, for good | `tallies/planning.rs` |
| The owner's key, a list of relays | Newcomers, and all who have a conversation | `direct/` |
| A moderator, an approval | A steward, once | `steward/join_requests/` |
| A member's other device, a choice | Her app | `direct/table.rs` |

**Cause.** Each added some slack to the date, and releases check for overflow.

**Fix.** All arithmetic on such numbers saturates, and [a lint keeps it so](../numbers-from-the-wire.md). No format changed, and a community that holds such an event opens.

**Test.** `extreme_numbers_that_are_well_signed_stop_no_client`, which meets all but the last on 7224acf9. All six stories hold on real processes.

**Cost.** About 110 lines in the client.
