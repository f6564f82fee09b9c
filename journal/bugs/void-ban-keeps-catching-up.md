# After a void ban, the app can go on catching up (open)

Found by `make test`.

**How it shows.** A moderator bans a member and rotates while she is being demoted. The member's home is restored. Her app can send, but after 30 s still has `caughtUp` false.
The story `disk/restored_refused_by_void_ban` failed so in 3 of 181 runs, on a busy machine, and in 1 of 120 at 9124ba18.

**Cause.** Not proved. In one run with a probe, `Marks::limit` was `None`, with two epochs in doubt. By reading, the backlog then lasts until their keys come or `MARK_HELD` has passed, which is ten minutes. Only then are attestations asked for.

**Fix.** None has been tried.

**Test.** None shows it reliably.
