# A banned moderator's events slowed every command while three relays were silent

**How it showed.** In the check under load, `moot send` took over 10 s, for a minute and more after the banned moderator had stopped.

**The cause.** There were two. A client that starts took her waiting rotation for one that might be by new staff, and searched for its past, with a wait for the silent relays at each step.
And a finished command waited 3 s for the silent relays to acknowledge, and then 3 s again.

**The fix.** An event under a term that is known to have ended opens no search that sends wait for. A command waits a second time only if the log has grown meanwhile: `cargo test -p moot --bins a_silent_relay`.
The client still lists what former staff signed, as it does for history, and its status says while that goes on. `moot log --void` and `moot reissue` wait for it, and so does a plain `moot log` if some event lacks its past.

**A first attempt was undone.** It lacked that wait, so those commands sometimes missed a void ban that nothing cited yet. On busy cores `e2e::staff::a_ban_that_raced_a_demotion` failed 41 times of 60.

**Tests.** `hostile::former_staff` for the first cause, and that end-to-end test for the wait. The second cause has only `python3 blackbox/under_load.py --seeds 6030 --lies silent --seconds 45 --also former-staff`.

**What it costs.** Those commands take two or three more round trips where there are former staff, and about 5 s more while a relay is silent. Her junk among the rotations still adds a second to such a start, for the look beneath it.
