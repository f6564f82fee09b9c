# On a slow line, commands never got a new key

**Found by** a model that checked the clients' record under faults.

**How it showed.** After a rotation, with 250 ms of delay each way, every `moot members` exited with 4 after 2 s, "waiting for the community's current key", whatever its `--timeout`.

**Cause.** A command waits only 2 s unless something moves, and fetching a key's pieces did not count as that. It exited before they came, so the next was no further.

**Fix.** That counts, until the relays have failed to give a piece.

**Not chosen.** Counting the 2 s from the last movement. Each new try at a relay that is down would begin them again.

**Test.** `e2e::slow_line::slow_line_gives_up_on_the_key`.

**Cost.** None.
