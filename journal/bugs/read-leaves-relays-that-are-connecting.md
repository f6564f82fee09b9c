# A read gives up on relays that are still connecting (open)

Found by a model that checked a record of clients' requests against the promises.

**How it shows.** Three of eight relays take 5 s over the handshake, as onion relays can. `moot --timeout 60s read` exits with 4 after 4 s, and says that they did not answer. With handshakes of 3 s it exits with 0.

**Cause.** By reading, a page drops a relay `PAGE_CONNECT_WAIT` after dialling it, even if those that it drops could hide a saved message.

No fix has been tried. One would wait longer in that case alone.

**Test.** `hostile::filled_gaps::a_page_waits_for_relays_that_could_hide`, expected to fail.
