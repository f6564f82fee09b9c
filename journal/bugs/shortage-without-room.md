# A nearly full machine does not catch up under load (open)

**How it shows.** In two of two of [the runs](../runs/overload.md#tracing-the-missed-deadlines) on twelve cores, about 50 of 13 million deliveries were missed. One also broke `silence` 11 times. Earlier code broke `adoption` too.

**Cause.** The scenario takes nearly ten of its twelve cores, and loses six for 15 s. [What was tried](../making-a-shortage-end.md) made a backlog cheaper, but it still drains only at the speed of what is spare.

**What is not shown.** In seed 53051 `retrievable` held, and no pair was infinite in the last 20 s. We did not see every miss of either run.

**`silence`** was [a fault of the client's](chat-overtakes-a-ban.md). The scenario is no longer excused for it, and fails when it shows.

**Later.** In [four more runs](../runs/overload.md#degrading-gently) it was behind from its first second, and missed millions of deliveries. It also broke `adoption`, `convergence` and `sends_complete`, and its limit on lockouts.
[Several loops were then broken](../degrading-gently.md), but it has not been played since the last of those changes.

**Test.** The scenario is listed in `scripts/open-scenarios.txt`. It depends on the machine, so it is not in `make test`.
