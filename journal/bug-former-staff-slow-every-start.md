# A banned moderator's events slowed every command while three relays were silent

**How it showed.** In the check under load, `moot send` took over 10 s, for a minute and more after the banned moderator had stopped.

**The cause.** There were two. A client that starts took her waiting rotation for one that might be by new staff, and searched for its past, with a wait for the silent relays at each step.
And a finished command waited 3 s for the silent relays to acknowledge, and then 3 s again.

**The fix.** An event under a term that is known to have ended opens no search. A command waits a second time only if the log has grown meanwhile.

**Tests.** `hostile::former_staff` for the first cause. The second has only `python3 blackbox/under_load.py --seeds 6030 --lies silent --seconds 45 --also former-staff`.

**What it costs.** Nothing that we know of. Her junk among the rotations still adds a second to such a start, for the look beneath it.
