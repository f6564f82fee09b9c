# After a pause of its own, a client dropped every relay

**Who found it.** A model that reviewed the design, by reading.

**How it showed.** A client is stopped for 46 s with a sync or an `OK` outstanding, or for 16 s if its first turn reads no socket. It then hung up on relays whose answers lay unread. Each new connection restarted its queries, cost a refill its target, and had the relay compared again.

**The cause.** Some waits began afresh after a pause, each in its own way. Those that end a connection or a copy did not.

**The fix.** [One clock for patience](../one-clock-and-one-budget.md), which leaves our pauses out.

**Tests.** `hostile::background::a_member_who_was_stopped_keeps_the_relays_whose_answers_she_has_yet_to_read`, `pool::shortage::a_pause_of_the_readers_own_costs_no_connection_and_no_second_request`, and the unit tests of `Pauses`.

**The cost.** A connection that died during the pause, with a sync outstanding, is found dead up to 15 s after it and not at once. After a sleep that makes the wall clock jump, all connections are still replaced at once.
