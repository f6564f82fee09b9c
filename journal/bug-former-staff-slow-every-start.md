# A banned moderator's events slowed every command while three relays were silent

**The first of its two causes is open.**

**How it showed.** In the check under load, `moot send` took over 10 s, for a minute and more after the banned moderator had stopped.

**The cause.** There were two. A client that starts took her waiting rotation for one that might be by new staff, and searched for its past, with a wait for the silent relays at each step.
And a finished command waited 3 s for the silent relays to acknowledge, and then 3 s again.

**A fix that was undone.** An event under a term that was known to have ended opened no search. But that search is also how a short command finds a void ban that nothing cites yet.
Without it, `moot log --void` sometimes lacked the ban, and `moot reissue` said that there was no such entry. On busy cores `e2e::staff::a_ban_that_raced_a_demotion` failed 41 times of 60.
A wrong answer is worse than a slow one. Keeping the search, and holding no sends for it, has not been tried.

**The fix for the second cause.** A command waits a second time only if the log has grown meanwhile.

**Tests.** `hostile::former_staff` shows the first cause, and is expected to fail. The second has only `python3 blackbox/under_load.py --seeds 6030 --lies silent --seconds 45 --also former-staff`.

**What it costs.** Nothing that we know of. Her junk among the rotations still adds a second to such a start, for the look beneath it.
