# Former staff could hide messages behind more void rotations

**How it showed.** A demoted moderator signed eight more void rotations without keys. What was saved under her real one was then never shown to a member
who had been away.

**The cause.** A reader tried the same newest eight for ever.

**The fix.** Those that have failed make room for the next, eight at a time.

**Tests.** `hostile::moved_addresses::made_up_void_rotations_do_not_hide`.

**The cost.** Former staff can make a reader search for one piece of each rotation that they make up. The fold's room for void events bounds that.
