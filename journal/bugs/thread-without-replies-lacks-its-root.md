# A thread with no replies lacked its root

Found by `e2e::read_at_random`, seed 0.

**How it showed.** The local API gave an empty page that was not `partial` for the thread of a post that the device had never fetched and nobody had answered.

**Cause.** The root was fetched only if some post of the thread was at hand to date it by.

**Fix.** With none, it is dated by the present.

**Test.** `e2e::read_at_random`.

**Cost.** Asking for the thread of a post that does not exist pages through the channel until the call's time is up.
