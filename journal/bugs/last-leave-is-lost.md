# A leave just after a retraction went unanswered

**Found by** a model that tested requests from outside.

**How it showed.** She gave `leave`, `join` and `leave` a second apart. A steward who came later kept her, until her next command.

**Cause.** A retraction is dated a second ahead, so it covered the new request too.

**Fix.** The new request is dated after it, and the next retraction after that.

**Test.** `hostile::retractions::last_leave_is_lost`.

**Cost.** None.
