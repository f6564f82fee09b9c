# A reader with a gap missed messages during a siege

**How it showed.** `scenarios/overload/siege.toml` broke `delivery`. Strangers fill the relays' lines with downloads.

**Cause.** A gap is fetched at the priority of history, which gets a 64th of a share on a full line. That is less than a busy channel brings.

**Fix.** A gap in chat is fetched at the priority of chat for 60 s after a reconnection, and otherwise once it has been open for 5 s.
That second rule is off for 30 s after the primary has skipped, since everyone's gaps from a burst would crowd out new chat. In that time the gap takes turns instead.
When its request at the priority of history has brought nothing for half a second, a relay other than the primary is sent one request at the priority of chat.
After it that relay rests about ten times as long as it took. So however often the primary skips, or says so, the gap gets a little less than one reader's share of one line.

**What failed.** Making the 30 s into 5 kept new chat 8.7 s late after a burst. Turns with shorter rests, or with rests of a fixed length, kept it up to 6 s late:
all readers took their turns together. The lengths were chosen by trying some twenty settings against the two tests below, so they are known to be right only at that scale.

**Test.** `cargo test -p folkmoot-pool a_gap_on_an_open_connection` and `a_gap_closes_in_a_siege_though_the_primary_has_skipped`: none of 300 messages came in 20 s without the fix, and all do with it.
`a_burst_beyond_the_lines` checks that new chat recovers.

**Cost.** New messages share their priority with such a gap. Ten seconds after the burst in that test, their p99 is 80 ms where it was 55. A page of ids may be listed twice.
