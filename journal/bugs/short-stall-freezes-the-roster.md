# A short stall froze the app's list of members

**Found by** a model that checked a record of mixed load under faults.

**How it showed.** After one read of the disk took 4 s, the list lacked a newcomer for over a minute.

**Cause.** The app rests 19 times as long as a listing took, and that had no bound.

**Fix.** It rests for 3 s at most.

**Cost.** More sorting under churn, where a listing takes over 160 ms.

**Tests.** `a_stall_does_not_freeze_the_roster`, in `app`.
