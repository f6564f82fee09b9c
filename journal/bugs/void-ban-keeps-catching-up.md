# After a void ban, the app went on catching up

Found by `make test`.

**How it showed.** A moderator bans a member and rotates while she is being demoted. The member's home is restored. Her app could send, but after 30 s still had `caughtUp` false.
The story `disk/restored_refused_by_void_ban` failed so in 3 of 181 runs, on a busy machine, and in 1 of 120 at 9124ba18.

**Cause.** A backlog ended only once the stored marks could move. Those wait ten minutes for any epoch whose address is unknown, or any message that lacks its key, and again after each start.
A void rotation that the next one does not link to is such an epoch for whoever it left out. So was any that former staff made up, for everyone. Missed mentions were not pushed meanwhile.

**Fix.** The marks wait as before, but the backlog is judged after 10 s (`Marks::judge_backlog`). It is whole if nobody has attested to those epochs. Otherwise it is stuck: the app counts as caught up,
while `has_backlog` stays set, so that reads still ask the relays and mark what they lack. `moot dms` exits with 4 until the key comes or a program has run for ten minutes.

**An attempt that failed.** We first ended a stuck backlog by reporting a gap. The marks reported it again ten minutes later, and every channel was fetched twice. Two tests of `traces` and `moved_addresses` failed.

**Test.** `hostile::catching_up::a_key_that_never_comes`. The story then held in 120 runs of 120, which alone would prove little at its rate of failure.

**Cost.** One search for attestations after such a start or reconnection.
