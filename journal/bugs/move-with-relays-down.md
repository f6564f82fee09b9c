# A move that was asked for while the old relays were down dropped them

**How it showed.** In seed 708 of the check under load, reads that called themselves whole lacked up to 42 saved messages after a move.

**The cause.** The record shows all eight old relays killed at 57.7 s, while both sets were listed. The owner's copy failed at 60.4 s, as it should. She asked again at
63.6 s, and the move was reported as done 0.8 s later, with the old relays still down. A relay that was going and out of reach was dropped with no copy, so that it would not raise the quorum.
The command line warned of that, but exited with 0, and the app's API said nothing. The earlier wipe of seven relays only made the one copy scarce.

**The fix.** Such a relay becomes a former one, which raises no quorum either. It is retired only once it has been copied.

**Tests.** `e2e::relays::a_relay_that_is_down_is_not_dropped_before_it_has_been_copied`, and the plot `moved_with_everything`.

**The cost.** Removing a relay that is gone for good now takes `--anyway`.
