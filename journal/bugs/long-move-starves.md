# A long move filled only the first new relay

**How it showed.** When a copy took over 20 s, `moot relays set` either failed with no fault anywhere, or exited with 0 and left 500, 0 and 0 of 500 messages on three new relays.

**The cause.** Each new relay had a search of its own, and the first took every turn on the sources' connections. The others took that for silence, and ended as if they had found all there was.

**The fix.** The chat is fetched once and given to every relay that lacks it. The searches that are still made for each relay count each other's progress as their own. And a search
that has timed out is no evidence of a whole copy: see [the move that dropped unread relays](move-drops-unread-relays.md).

**Tests.** The stories `history/long_move_loses_copies` and `history/long_move_never_ends`.

**The cost.** None beyond that of the other fixes to moves.
