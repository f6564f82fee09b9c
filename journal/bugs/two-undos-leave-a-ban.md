# Undoing each of two bans left the account banned

**Found by** a model that tried to break the fixes to undoing.

**How it showed.** Two moderators banned one account, and each was undone. It stayed banned. So did one whose ban an undo had put back, when that ban was undone in turn.

**Cause.** Each undo left the account banned for the other's ban, and signed nothing, so the next could not know of it. A ban that an undo signed passed for a decision of its own.

**Fix.** An undo that leaves an account banned signs a ban whose reason names the bans that are left. Later undos go by those (`session/audit/bans.rs`). It stands in only for bans of no higher rank, which its signer could have lifted anyway.

| Considered | Why not |
| --- | --- |
| An unban with only the undone ban in its past | It cannot lift the later of two without the earlier |
| A new field or action | Older programs refuse the first, and ask for an update at the second |
| A record on the device | Another device or admin would not have it |

**Tests.** `hostile::undoing::undoing_each_of_two`, `a_ban_that_an_undo_has_put_back` and `a_junior_cannot_pass`.

**Cost.** One ban and one rotation. Lifting the ban afterwards takes the rank of whoever undid the first.
