# Retention deletes the signs of a refill (open)

Found by a model that tested the operator's tools from outside, on relays with `--retention-days`.

| After | Once that time has expired |
| --- | --- |
| One relay of three was wiped and refilled | Every read exits with 4 while another relay is down |
| Both members carried a conversation through a move | Its reads exit with 4 |
| A rescue | Its loss is still reported, though all of that time would be gone anyway |

**Cause.** By reading, marks and vouchers expire with the chat, and these doubts do not ask whether their time has expired.

The same fault [called a refilled history lost](whole-history-is-called-lost.md), and that is fixed. No fix has been tried for these.

**Test.** `hostile::lost_posts::a_time_that_was_given_up` shows the last case with a relay that was given up, and is expected to fail.

**Since the verdict.** Fixed. The [verdict](../one-verdict.md) judges no date that has expired, and a tally expires after all that it covers.
