# Readers answered slow relays with more work

**How it showed.** At Tidewater's peak on a full machine, readers fetched a third of their messages, got many of them twice, and kept changing their primary.

**Cause.** The primary had 50 ms to deliver what another relay had announced, whatever the load.

**Fix.** Once more primaries in a row have been replaced than there can be liars, a reader takes the lateness for load. It asks for chat every 100 ms and for ids every 500 ms,
and gives the primary 600 ms, until a minute has passed without a change.

**Test.** `cargo test -p folkmoot-pool when_every_primary_is_slow`. Two tests in `hostile::patience` begin by having liars frame four or more honest primaries. The liars gave up
on a message after 200 ms and on the whole plot after 40 s, which no longer frames this reader. They now keep at it. The limit of 10 s that those tests check is unchanged.

**Cost.** At the slower pace chat comes up to 80 ms later, and what the primary withholds takes 1.1 s and a round trip, where it took 0.3 s. Liars who frame honest relays can force that pace.
