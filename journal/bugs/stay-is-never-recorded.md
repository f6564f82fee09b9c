# Short commands went on saying "leaving" after a leave was taken back

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** Offline she gave `leave` and then `join`. Online again, each `status` said `leaving`.

**Cause.** A retraction is recorded as saved only once its date has passed, a second or two after it is sent. Each command ended first.

**Fix.** The client counts as busy during that wait.

**Test.** `hostile::wishes::stay_is_never_recorded`.

**Cost.** One command takes about 2 s longer.
