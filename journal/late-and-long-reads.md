# Reading late, and reading a lot

Six fault scenarios failed after the client moved to the pool. None was a lost position. Each cause was found by reading the
scenario's plan for the account that failed, and then reproduced on the virtual clock.

| Scenario | What happened | Change |
| --- | --- | --- |
| `dealt-ahead-by-the-banned` | A reader who had not read for 28 s missed two messages whose authors had left since. An envelope counted as live if a feed had ever announced it, and a live message is dated by the reader's clock. So one that waited in the backlog seemed to be written after the leave. | What is fetched from a gap is not live. |
| `busy-stage` | A page of history ended in the middle of a second. Relays list a second by id, so some of the newest messages were in the other part. | A page reads its last second to the end. |
| `strict-relays`, `dealt-ahead-to-liars`, `relays-forge` | History was too slow: four envelopes a round trip, and every channel's query started at four again. | Fetches of history keep their size from one query to the next and after a slow answer, and queries list 512 ids at a time. |
| `eight-liars` | A sender never counted its relays again. They had replayed control events under the wrong rank. Each such id cost a fetch and some of the junk budget, and gaps could use only half of that, so a sync waited for minutes. | After a relay fails to serve a control id, its other ids are forgotten and that range is listed. Control gaps may use the whole budget. |
| `dealt-ahead-to-liars`, in a later run | A reader left a channel while reading a backlog, and missed 22 messages of another. Ids that were named under the old filter were fetched and refused, and honest relays were backed off for it. | Those ids are forgotten, and listed again under the new filter. |

The cause in `eight-liars` is inferred: the test shows that stall, but the failed run kept no log of the client.

## Wrong guesses

- The first suspect for the two lost messages was a hole in the gaps around a partition. The plan showed that the reader was
  not in the partition, and that both authors had left.
- Finishing a page's last second first doubled the page, which showed two messages twice on every page of three. The pages
  past the count now start at an eighth of it.

- Keeping the size between queries was not enough for `strict-relays`. On its lossy lines a fetch was often slow, which set
  the size back to four.

## What remains

A page counts envelopes. Where senders sealed messages twice, it holds fewer messages than were asked for.
