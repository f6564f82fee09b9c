# What the redesigns cost

These are [one verdict](one-verdict.md) with [tallies](making-tallies.md), [one owner](one-owner-for-a-home.md), [one queue](one-queue.md), [a third verdict](a-third-verdict.md), [the switch of format](one-switch-of-format.md) and [the encrypted store](encrypting-the-store.md), against a0c9632e.

## Lines

| Source, with its unit tests | Came | Went |
| --- | --- | --- |
| `client` | 10,349 | 4,924 |
| `runtime` and `sqlite` | 4,063 | 1,144 |
| `moot` | 2,217 | 423 |
| `session` and `app` | 1,170 | 175 |
| `protocol` | 881 | 55 |
| `relay` | 348 | 51 |
| The web app | 1,523 | 470 |

The proposal had expected about 6,200 to come and 2,500 to go. Marks, bookmarks and receipts in `replication/` and `moving/`, and the vouchers of conversations, were to go and are still there.

## At the peak

[The whole of Tidewater](where-the-time-goes.md#after-the-redesigns) was slower in its one run, and broke a promise.

BENCH
