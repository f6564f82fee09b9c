# A reader with a gap missed messages during a siege

**How it showed.** `scenarios/overload/siege.toml` broke `delivery`. Strangers fill the relays' lines with downloads.

**Cause.** A gap is fetched at the priority of history, which gets a 64th of a share on a full line. That is less than a busy channel brings.

**Fix, in part.** A gap in chat is fetched at the priority of chat for 60 s after a reconnection, and otherwise once it has been open for 5 s.

**What is left.** The second rule is off for 30 s after the primary has skipped. A first attempt made that 5 s, and everyone's gaps from a burst then kept new chat
8.7 s late after the burst was over. So in a siege, a gap is still starved while the primary keeps skipping, or lies that it does. History has those messages.

**Test.** `cargo test -p folkmoot-pool a_gap_on_an_open_connection`: none of 300 messages came in 20 s without the fix, and all do with it.
`a_gap_closes_in_a_siege_though_the_primary_has_skipped` is expected to fail.

**Cost.** New messages share their priority with such a gap.
