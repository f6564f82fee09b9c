# A running app did not take up a command's pick

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** Beside a running app, offline, `role pick` exited with 3. The relays came back, and nothing was asked until the next start.

**Cause.** Picks were read from the disk only at a start.

**Fix.** They are among the records that every running client reads each second, as leaves are.

**Test.** `hostile::wishes::a_running_client_takes_up_the_pick_of_another_on_its_disk`.

**Cost.** One row each second for each waiting pick.
