# A change of relays that was set aside held up the next for ever

**How it showed.** The test below hung in 19 runs of 40 on a busy machine. It begins one change of relays, stops awaiting it without dropping it, and begins another.

**Cause.** Changes of the list take turns under a lock, which the caller's own future held while its edit was being saved. A future that nobody polls never lets go.

**Fix.** The edit runs in a task of its own, which ends with the caller's future. The test then passed 40 times of 40.

**Test.** `cargo test -p folkmoot-runtime --test home overtaken`.

**Cost.** None is known.
