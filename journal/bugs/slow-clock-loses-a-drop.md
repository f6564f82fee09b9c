# A slow clock loses an offline pick or drop (partly fixed)

Found by a model that checked a record of clients' requests against the promises.

**How it showed.** A member's clock is seven minutes slow. She picks a role online, and drops it offline, which exits with 3. Back online beside a steward she keeps the role, and the drop waits for good or vanishes with no warning.
If she picks and drops it with no steward online, and then picks it again offline, she never gets it, and nothing warns. An offline leave was lost too, if she had opened her invite again shortly before.

**Cause.** An offline request has the date of the uncorrected clock, so it lay before the request that it should overrule, whose date was corrected. A drop took the date of the admission, but the pick can have that second too, or a later one, and wins a tie.

**Fix.** A device stores when it last sent such a request. If its clock is behind that, or behind the admission that a drop gives up, the new wish is dated 5 s after it, which is as far as two checked clocks can differ.

A model that tried to break this found that, on relays that tell no time, one request under a fast clock dated the next pick ahead, so that its drop was never answered. Only a time that the relays have checked is stored now.

**Tests.** The tests in `hostile::wishes` with `under_a_slow_clock` or `no_relay_checked` in their names.

**Cost.** One small write for each request to join, to leave or about a role.

**What was left.** A device cannot date a wish after a decision that it has not heard of. So under a slow clock, an offline pick, drop or leave gives way to an earlier one on another device, or to an earlier decision of staff.
If the clock has been set right since, the disk and the relays hold just what they would if a true clock had dated the wish earlier. `hostile::wishes::slow_clock_loses_a_drop` was expected to show it.

| Considered | Why not |
| --- | --- |
| Keep the last correction on the disk | Once the clock is set right it dates wishes ahead, and they overrule later decisions |
| Add the correction that is found on reconnecting | The same, if the clock fell behind only after the wish, as when a battery runs out |

**Closed** by [one queue](../one-queue.md). Such a drop is now held, whatever the clock says, and takes effect when it is resumed. The test is a plain assertion.
