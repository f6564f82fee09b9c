# A follower is told of no gap under a deleted rotation

This is what was left of [staff deleting a rotation](bug-sitting-staff-delete-a-rotation.md).

**How it showed.** While a follower was away, a moderator rotated, a member sent, and the moderator had the stock relays delete her envelopes. The follower came back, and got neither the message nor word of a gap.

**The cause.** Only pages of history and changes of relays read traces.

**The fix.** After an absence of over a minute, a follower reads the traces of that time in its channels, and stores no mark until it has. It then knows of the rotation, and reports a gap after ten minutes without its keys.

**What is left.** It does not cover shorter absences, or mentions in other channels. No fix has been tried for those.

**Test.** `hostile::traces::a_follower_who_returns`. `so_is_one_who_was_away_for_ten_seconds` is expected to fail.

**Cost.** One more request to each stock relay on a return. On an earlier commit that request made `stock_tricks::a_moderators_large_*` fail, by shifting the timing on [a line that another bug keeps full](bug-heap-keeps-the-owners-line-full.md).
That test is unchanged and passes now, but it does so only at some starting times, with or without this fix.
