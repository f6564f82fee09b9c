# A burst of rotations holds back a message

**How it showed.** Black-box seed 9217 broke `live`. The key changed once or twice a second for a minute, with three liars. A follower got a key 0.4 s after a message had been stored under it, and was shown the message 42 s later, just after the burst.

**Likely cause.** Each change of a filter leaves gaps that must be listed. A relay is asked for one page at a time, and always for the newest gap. So an older gap waits for as long as new ones come as fast as pages do.

**Fix.** None has been tried. Taking the oldest and the newest gap in turn would bound the wait. It needs measuring at the peak, because beyond 64 gaps the oldest are merged into one that is costly to list.

**Test.** `cargo test -p folkmoot-pool an_old_gap_is_listed` is expected to fail.
