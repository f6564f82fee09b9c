# A running app did not take up a command's request to join

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** She had left, and her app ran. Offline, `moot join` exited with 3. The relays came back, and the app went on saying that she had left.

**Cause.** A running client took a request to join from the disk only in place of its own retraction.

**Fix.** It takes any that is newer than its own wish, but for the one that it has just ended.

**Test.** `hostile::wishes::app_leaves_a_queued_join`.

**Cost.** Both processes may send the request.
