# Threads and pins exited 0 with posts missing

**Found by** a model that tested a message's path from outside.

**How it showed.** A thread lacked a root that had waited in the outbox (`thread-lacks-a-queued-root`), and a reply that a rescue had lost (`thread-ignores-lost-relays`). `pins` left out a post whose relays were down (`pins-exit-0-without-a-pin`).

**Cause.** The root was looked for only where it was written, and the search for one post threw away how it had ended.

**Fix.** The root is looked for up to the oldest reply. A post that is not found gives the doubt of the gaps around it, and a thread heeds its channel's lost stretches.

**Cost.** One more small page for each thread, in a community that has ever changed its relays.

**Tests.** `e2e::gaps::a_thread_has_a_root_that_waited_in_the_outbox` and `pins_say_so_if_…`.
