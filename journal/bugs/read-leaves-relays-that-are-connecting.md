# A read gave up on relays that were still connecting

Found by a model that checked a record of clients' requests against the promises.

**How it showed.** Three of eight relays take 5 s over the handshake, as onion relays can. `moot read` exited with 4 after 4 s, and said that they did not answer.

**Cause.** A page dropped a relay `PAGE_CONNECT_WAIT` after dialling it, even if those that it dropped could hide a saved message.

**Fix.** While a page can be whole only with some of them, they get [the 8 s](page-leaves-two-slow-relays.md) of any slow relay. One that needs longer is out of reach, and the read says so.

**Cost.** While the packets to three relays are dropped, a first page takes 8 s, not 4.

**Test.** `hostile::filled_gaps::a_page_waits_for_relays_that_could_hide`.

## The reader's own pause

`e2e::incomplete::a_read_waits_for_relays_that_are_slow_to_connect` failed once on an overloaded machine. It passed 108 more runs under load. Stopping the reader or the relays at random failed 3 of 96 plays, each with the reader stopped for 18 s. Whether that was the first failure's cause is not known.

**Cause.** The pause used up the 15 s of each attempt to connect. The client took that for the relays' failure, so the command said "offline" before the next attempt, 0.1 s later.

**Fix.** An attempt that runs out after a pause of ours leaves the relay expected for one more.

**Test.** `hostile::filled_gaps::a_reader_who_is_paused_while_connecting`.
