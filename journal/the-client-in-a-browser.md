# The client in a browser

**The problem.** Joining took Linux, Rust and Node. No community would ask that of its members.

## Where to cut

`protocol`, `pool`, `client` and `session` did no I/O already. About 5,000 lines above them were logic tied to threads, files and tokio's clock.

| Option | Verdict |
| --- | --- |
| Write those lines again in TypeScript, over IndexedDB | Not built. Every rule about what is stored before it is shown would exist twice |
| Turn them into a state machine | Not built. It is a rewrite of working code |
| Compile `runtime`, SQLite and the API's server for both targets, behind three small modules | Chosen. About 900 lines are the browser's alone, and the app ran on it unchanged |

What that took:

- Tasks are microtasks, and a busy one starved the sockets. Tasks now yield after 8 ms.
- The pool of files has no locks, so each database has one connection. No transaction may span an `await`.
- SQLite cannot wait for a new file, so files are made ahead. A checkpoint stands in for syncing the log.
- libsecp256k1 chose 128-bit arithmetic, which WebAssembly emulates. 32-bit limbs are about four times as fast, and a smaller table saves 1 MB. `make test-wasm` checks the vectors under those flags.
- foldhash and `std` seed hash tables from addresses, which are the same in every copy of a module, so a relay could have chosen colliding ids. `crates/hash` seeds them from the browser.
  It takes the name `foldhash` in the workspace. A new name would have changed 40 imports, and left the unseeded tables one `use` away.
- The send quorum was cut to `usize` before it was clamped, so 2^32 would have meant a majority natively and three in a browser. Clippy's `cast_possible_truncation` lists nine other casts to `usize`, none of a number that others choose freely.

## Tabs

Only a dedicated worker may use files synchronously, so a shared worker cannot hold the client. Every tab starts a worker, a Web Lock elects one, and tabs reach it over a `BroadcastChannel`.
A takeover took 0.3 to 0.6 s. A frozen leader hung the other tabs, so a tab ends its worker on `freeze`. Only Chromium sends that event.
Handing over whenever a tab is hidden was considered and not built: each switch of tabs would reconnect to every relay, and ask for the passphrase again.

A hidden tab stops following its channel after a minute. `Command::Idle` looked like the tool for that, but it still takes every message, and syncs before showing each.

## Figures

Chromium 156, on a busy machine with local relays. The times are from the trial that came before the site, and are single runs or ranges of five.

| What | Measured |
| --- | --- |
| First visit: module, scripts, styles and two fonts | 2.89 MB with gzip, 2.16 MB with Brotli. **The target is 2 MB** |
| The module alone | 7.1 MB, 2.51 with gzip, 1.83 with Brotli |
| The trial's module with gzip | 2.46 MB. `opt-level = "z"` gave 2.12, at a cost in speed that was not measured. `wasm-opt` saved nothing |
| From opening the page to a first message received | 0.9 to 2.2 s. With the site at 10 Mbit/s, 3.2 s, and at 1.6 Mbit/s, 14.9 s |
| Joining 40,000 members | 3.7 to 5.7 s, and natively 1.1 to 2.0 s. Opening again took 2 s |
| Following 415 posts a second | Keeps up, on 0.26 of a core |

## Testing in Firefox

Playwright drives a stock Firefox by WebDriver BiDi, so one story serves both browsers. From 1.65 on it sends a command that ESR 153 lacks, so we stay on 1.64.
Two failures there looked like ours and were the driver's: `fill` left React's field empty, and the breach of the style policy was its screenshot's `body {}`.

## The app's tests on both back ends

Each member's client is a `Client` of the tests: `moot app`, or a worker in a second tab, through which the test's bot calls. The first run in the browser found six faults that the native one had not.

- `restore` believed the first relay that had a list, however old, and so brought back a community that the member had left.
- With three relays silent, each older page waited 12 s or more for them, though the others had sent it. Once a reader has been warned, a full stored page is now shown after 2 s.
- A device's id reached the relays before the disk. After a quick reload the old id passed for a second device, and the app stopped asking for a backup. The test of passphrases met this by chance, and no test forces it.
- After a move, a backup was still called good if the old relays were dropped after the last round of visits.
- Completing a mention took the focus back a frame later, which on a slow machine was after the member had moved it.
- "Your account is only in this browser" stayed after a backup of the key alone.

## What is left

- The client has one thread. Banning 3,000 stopped it for 3.2 s. scrypt takes 0.6 to 0.9 s, against 0.2 natively, and a module never gives its 64 MB back, so it now runs in a throwaway worker.
- Chromium buffered an unfinished WebSocket message of 500 MB, unseen by any script. A streamed `fetch` could bound that for our own relay, but a hostile one would not offer it.
- The relay check does not warn of a relay without CORS headers. Chat worked on those.
- WebKitGTK 2.50 refused the private file system, and chatted with files faked in memory. We refuse to run instead, since the key would go with the tab.
- Safari, real phones and power cuts are untested.

## What the module is made of

With files and linked devices it had grown to 8.4 MB: 2.91 with gzip, and 2.09 with Brotli. By the names of its functions, with gzip: the client 0.53 MB, SQLite 0.36, B-tree maps 0.32,
sorting 0.22 (1.4 MB before compression, most of it from collecting into those maps), and data 0.29. `opt-level = "z"` for all but the hashes and the curve gave 6.5, 2.53 and 1.92.
With the scripts and fonts that still misses 2 MB, so it was not taken. The standard library's own `optimize_for_size` would remove most of the sorting, but needs an unstable build.
[The site's download](the-sites-download.md) has the later figures, and takes `"z"` after all.
