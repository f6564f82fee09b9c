# A move dropped private channels

**How it showed.** The owner ran `moot relays set`, which exited with 0. A private channel that she was not in was then empty on a new device. In 2 of 12 runs
the same happened to a channel that she had just been added to.

**The cause.** Only a channel's members know its addresses, and the owner's copy was taken for everything. A member who has just been added is on the channel's roster before
she has its keys, and a copy searched only the addresses that it knew by then. It found nothing there, and that counted as complete.
That second cause was found by reading, and a test on the virtual clock shows that it can happen. The rare loss on real processes did not return in 12 more runs of the old code,
nor in 12 of the new, so it is not certain that this was its cause.

**The fix.** The relays that go are kept as former ones, which everyone still reads. A member of each private channel copies it and signs a receipt, but only
if it has all of the channel's keys. The owner retires the former relays when every channel has a receipt for each of them. Until then the command fails, and says what is owed and who can copy it.
The first fix refused every move with such a channel.

**Tests.** `hostile::moves`, `e2e::relays`, the plot `moved_with_everything`, and the story `promises/move-loses-private-channels`.

**The cost.** Receipts are a new payload, and `leaving URL` is a new kind of line in the list of relays. Older clients read neither, so all must be upgraded before a move. A move needs one member of each private channel to come online, or `--anyway`. The owner
at first [took that member's word](false-receipt.md). Members stay connected to the former relays until those are retired.
