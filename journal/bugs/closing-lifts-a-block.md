# Closing a conversation ended its block

**How it showed.** Found by a model that tested files and moves from outside. After `dms block` and `dms close`, the other's next message was shown.

**Cause.** There is one stance for each peer, and the later won.

**Fix.** Closing a blocked conversation is refused, and so is `dms accept`.

**Tests.** `hostile::direct::closing_lifts_a_block`.

**Cost.** None.
