# Overflow checks in releases

**The problem.** Tests and fuzzers run with overflow checks, and releases ran without. So a sum that would stop a test could wrap in a release, and give a wrong quota, date or count in silence.

**The options.** Leave them off, or turn them on if they cost at most 2%. `steady` was played in turns on 32 idle AMD EPYC cores, four times each. Every run kept every promise.

| | Members' and relays' processor seconds | Median | p99, send to read |
| --- | --- | --- | --- |
| Off | 649, 625, 627, 626 | 626 | 28.9, 27.9, 27.9, 27.9 ms |
| On | 636, 649, 618, 632 | 634 | 28.2, 28.2, 27.9, 28.2 ms |

**The choice.** On. The median is 1.3% higher, which is inside the noise of either. The browser's profile inherits the setting, and its cost there was not timed.

**What it trades.** An overflow that a stranger can cause now stops a relay or client where it used to wrap. That is a stall in place of a wrong answer, and the fuzzers look for exactly those. They [missed six](numbers-from-the-wire.md), and a lint now forbids such sums.
