# Pages from stock relays can fill a slow line

**This bug is fixed in part.**

**How it showed.** In simulator seed 29200651 (`--scarce --compound --insider`), a rotation waited behind pages of history. On a line of 250 kbit/s, a page of 50 long messages from eight stock relays takes over half a minute.

**Cause.** A page from a stock relay had a bound in events, but none in bytes, and the relay knows no priorities.

**Fix.** Each connection times its answers, from the first event to the last (`pool/src/stock/line.rs`). The first lists of a start are enough for that. History and refills are then
asked for in parts that take about a quarter of a second each, with at least four events. Where no answer takes any time, nothing changes.

**What is left.** NIP-01 cannot ask for the rest of a second, so all that is dated in one second still comes in pages of the relay's full size. And nothing bounds the bytes of four events:
from eight relays, even one event of 64 KB fills such a line for 16 s. A connection that has had no answer of 2 KB is taken for fast.

[Waiting longer behind large events](heap-keeps-the-owners-line-full.md) does not help here, since one copy from each relay is already too much. Asking one relay at a time might, and has not been tried: a page would then have to wait for relays that it has not yet asked.

**Test.** `hostile::peak::a_page_from_stock_relays_holds_up_no_rotation_on_a_slow_line`. `a_page_from_stock_relays_holds_up_no_rotation_though_all_of_it_is_from_one_second` is expected to fail.
`hostile::slow_refills` has a steward refill a relay on such a line. Without the fix her connections die behind the pages, so the refill never ends, and her sends wait for minutes.

**Cost.** On a slow line a page takes more round trips, and each part brings the last second of the one before again. In that test the 50 messages have come after about 80 s, and the page ends after about 170 s.
A relay that sends its answers slowly is asked for small parts too.
