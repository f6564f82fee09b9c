# A fetch that was dropped in a siege was never made again

**How it showed.** An independent review had a relay drop one fetch that a [starved gap made in its turn](siege-gap-starved.md), and then ended the siege. That relay alone held the messages.
The follower never got the 32 of that fetch, and the relay never counted as caught up.

**Cause.** The ids of a turn that was refused or given up went back to the gap only at the start of the next turn. Turns are taken only while the gap is starved.

**Fix.** They go back at once. It costs nothing.

**Test.** `cargo test -p folkmoot-pool a_gap_closes_after_a_siege`.
