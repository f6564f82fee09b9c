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

`audience-5000` was played in turns on 32 AMD EPYC cores. All six runs kept every promise, and the last missed the limit of 250 ms.

| In order | a0c9632e | d9523c8c |
| --- | --- | --- |
| p99, send to read | 170, 133, 129 ms | 197, 137, **352** ms |
| Seconds that the cores waited for the host | 45, 35, 11 | 57, 7, 87 |
| Members' cores | 12.5, 12.3, 12.1 | 13.2, 12.9, 14.0 |
| Relays' cores | 5.5, 5.5, 5.2 | 5.4, 5.2, 5.8 |
| A member's memory | 34, 35, 33 MB | 36, 39, 38 MB |
| Rotations | 4 | 5 |

Members cost about 7% more, and there is one more rotation. The p99 follows the host's wait, so these runs cannot say how much of its rise is ours. The changes were not timed one by one.

## Not done

- **Tallies** name no files, and conversations use none. Retiring a relay asks the verdict only where relays are given up. Each round walks all of a scope's rotations in memory, which grows with age.
- **The two checks of the model** run in `hostile::wholeness`, and not in `moot-lab simulate`, which cannot move or restore relays.
- **A relay that is restored from a snapshot** is still trusted. [A design](bugs-said-to-have-no-fix-again.md) needs the relay's `outages`, which no client reads now.
- **The limits that stood up to refuting** have not been moved to the threat model.
- **Under a passphrase,** a stored post was shown after 155 to 184 ms at the 99th percentile, against 10 to 21 without, in a development build on a busy machine. That was [a checkpoint in the writer](what-a-disk-loses-and-keeps.md#the-slow-99th-percentile).
- **In the app,** nobody can sign out or leave a private channel, a dead link to a new device waits for ever, and some errors name the command line's options. The offer to switch the format and to accept a loss has no test in a browser.
- **Two earlier stories from outside** need another step now: a relay behind a proxy needs `--open` (or `MOOT_RELAY_OPEN=true`), and a pardon needs `--restore-posts` to bring purged posts back.
