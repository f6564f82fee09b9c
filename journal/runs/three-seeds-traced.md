# Three seeds of the simulator, traced

They come from [the checks after the bug fixes](after-the-bug-fixes.md). All were replayed with `--trace --trace` on code from after 7224acf9, and not on their own commits.

## 83000214, `--scarce --compound --insider`: history never ended

It still fails. The pages are not stuck: two of three channels end a page 11 and 13 s into the 20 s that the simulator allows, and go on to the next.

The reader has 500 kbit/s, and four of the eight relays are stock ones, which send everything whole. The line carries 53 to 119 frames in each of those seconds. The stock relays send 958 events, of which 139 differ. The reader's own comparison of the relays runs beside the pages.

Holding background queries back while any page is under way did not make it pass, and was not kept. It is [the known limit of stock relays on a slow line](../bugs/slow-stock-relays-miss-deadlines.md).
`hostile::open_bugs::history_ends_on_a_slow_line_beside_four_stock_relays` plays the seed, and is expected to fail.

## 82002069, `--scarce`: a client did nothing for 20 s

It still fails. The client takes 5 ms for a frame, so it can take 200 a second. One stock relay replays real events on each subscription, faster than that.

The simulator hands over all that one connection has waiting, and then keeps the client busy for all of it. So that relay's batches grow, and nothing else is heard meanwhile:

| At | 1 s | 12 s | 18 s | 29 s | 50 s |
| --- | --- | --- | --- | --- | --- |
| Frames | 101 | 999 | 2,061 | 4,129 | 5,991 |

The last keeps it busy until 80 s, so it adopts a key 12 s late. The "messages that were never sent" are ones that the simulator never gave to a client: every message that a client took was saved.

Not settled: why the client kept that relay for 50 s, when it charges repeats as junk, and whether the real driver would let one connection starve the others so.

The seed passed when it was played again at the end of the round, so no test shows this. Why was not traced, and the cause may remain.

## 83000134: a message was never shown

It passes now. It was not replayed at 02687947, so its cause is still unknown.
