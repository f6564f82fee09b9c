# A relay took its line for seven times as fast

**Found by.** A model that played Old Harbour on 25 machines.

**How it showed.** On lines of 100 Mbit/s, `line_bytes_per_second` was up to 716 Mbit/s, or unset. Urgent requests were no quicker than others, and whole connections stalled for 10 to 20 s.

**Cause.** One prompt acknowledgement vetoed "full", losses were not counted, and any burst raised the rate.

**Fix and cost.** See [finding the link's speed](../finding-the-links-speed.md). Each watched write takes one more system call, 333 a second for a thread.

**Test.** `line::speed::tests` in `crates/relay`.
