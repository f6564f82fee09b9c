# A follower is told of no gap under a deleted rotation

**This bug is open.** It is what is left of [staff deleting a rotation](bug-sitting-staff-delete-a-rotation.md).

**How it showed.** While a follower was away, a moderator rotated, a member sent, and the moderator had the stock relays delete her envelopes. The follower came back, and got neither the message nor word of a gap.
By reading, an app that has only slept goes on calling that channel whole.

**The cause.** Only pages of history and changes of relays read traces.

**What was tried.** After an absence of over a minute, a follower read the traces of that time in its channels, and stored no mark until it had. It then knew of the rotation, and reported a gap after ten minutes without its keys.
That passed the test, for one more request to each stock relay on a return. But `stock_tricks::a_moderators_large_*` then failed, because that request shifted the owner's timing on [a line that another bug keeps full](bug-heap-keeps-the-owners-line-full.md).
So it was left out until that bug is fixed. It did not cover shorter absences, or mentions in other channels.

**Test.** `hostile::traces::a_follower_who_returns` is expected to fail.
