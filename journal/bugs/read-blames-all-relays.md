# A read blamed all the relays during a run of rotations

**Found by.** The [outside check](../runs/the-outside-check.md), once. A model reproduced it on the virtual clock.

**How it showed.** During twelve quick rotations, `moot read` gave up after 2.3 s and said that none of eight healthy relays had answered. The record was not kept, so the cause below fits it and is not proved of that run.

**Cause.** A page searches again if its channel has moved meanwhile. The fifth time, it ended and counted every relay as unheard.

**Fix.** It goes on for 10 s from the first move. That still bounds what staff who rotate without end can do.

**Test.** `hostile::slow_fetches::a_page_outlasts_a_run_of_rotations_that_move_its_channel`.

**Cost.** Each such search fetches the page again.
