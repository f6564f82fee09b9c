# Undoing each of two bans left the account banned

**Found by** a model that tried to break the fixes to undoing.

**How it showed.** Two moderators banned one account, and each was undone. It stayed banned. So did one whose ban an undo had put back, when that ban was undone in turn.

**Cause.** Each undo left the account banned for the other's ban, and signed nothing, so the next could not know of it. A ban that an undo signed passed for a decision of its own.

**Fix.** An undo that leaves an account banned signs an unban which names the undone ban's id in place of an account. That changes nothing in the fold, and later undos go by it (`session/audit/bans.rs`).
Where an undo bans someone itself, the reason names the bans that it stands for. Both count only for bans of no higher rank, which their signer could have lifted anyway.
Accounts share such a ban only if it names none that was lifted for one of them (`an_undo_revives_no_lifted_ban`).

| Considered | Why not |
| --- | --- |
| An unban with only the undone ban in its past | It cannot lift the later of two without the earlier |
| A new field or action | Older programs refuse the first, and ask for an update at the second |
| A ban by whoever undoes, naming the bans that are left | Built first. A model that tried to break it found that the other moderator could no longer lift her own ban (`undo-takes-a-ban-over`) |
| A record on the device | Another device or admin would not have it |

**Tests.** `hostile::undoing::undoing_each_of_two`, `a_ban_that_an_undo_has_put_back`, `a_junior_cannot_pass` and `an_undo_does_not_take_anothers_ban_over`.

**Cost.** One entry, which older programs show as the unban of a stranger.
