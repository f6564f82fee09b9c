# Three series that have not landed

They apply with `git am` in this order, on 2728427a. **They have never been built together,** and nobody but their authors has attacked them. Each brings its own journal pages, which need lines in the index.

## 1. [The old community](old-community.mbox)

The fold and keyring in pages, fewer passes over the past, lab members who run the app, alerts in place of polling, and stored positions.

| At 200,000 events | Before | With it | Goal |
| --- | --- | --- | --- |
| Opening the fold | 5 s, 222 MB | 61 to 116 ms, 5 to 14 MB | 50 ms, 20 MB |
| `moot status` (a0c9632e, and a debug build) | 3.2 to 3.8 s, 310 MB | 2.1 to 2.4 s, 125 MB. The rest is not traced. A first start takes 7.9 s and 519 MB | |

| In the simulator | Before | With it | Goal |
| --- | --- | --- | --- |
| An idle minute, from the tenth on, and the first | 87 and 176 KB | 16 and 59 KB | 18 KB |
| Opening after five minutes | 9 round trips, 112 KB | 5 and 24 KB, or 9 after a rotation | 5, 30 KB |

- **Run:** `hostile` and `e2e` on each of its two halves, and `simulate` and `scenarios` on the first. On the whole, only nine crates' unit tests and `lint-wasm`. No whole browser suite, and few stories.
- **Changed tests, unchecked:** restarts in `hostile` drop the stored positions unless `RESUME=1`. With them kept, 3 of 290 fail by counting a fresh start's requests. A returner's first send is in no limited figure. `scenarios` costs 1.6 times the processor, and may be unsteady.
- **Not in the README yet:** with no channel open, unread marks come up to 35 s late. A stored mark can outlast its post by a day. A damaged page over a damaged row panics once. A newcomer whose key comes after her pages starts slowly for 128 events. One starved `moot status` had not ended after 240 s.
- **Not in the changelog yet:** `fold.db`, `feeds-alerts`, the API's `hide`, resuming, `Saved::new`, `Roster::members()`, and that the lab's figures cannot be compared with earlier ones.
- **Still grows with age:** a page names every old address. The app's start lists all members. Former staff, all grants and the renewals of the request key are walked at a start. Loaded pages stay in memory. Half an hour at rest sends 71 KB at 128 epochs, and 163 KB at 1,280.
- **Not begun:** shared sockets, a join at the speed of its line, the site's size, and staff resuming. All of `old-harbour` will not fit in memory: each sharing member has a keyring, and the checker needs 5 GB. In a twentieth of it a return takes 6 s and 570 KB, which is not traced.

## 2. [Remaining bugs](remaining-bugs.mbox)

It fixes nine rows of the README and the slow follows, narrows three rows, and makes four weakened tests strict again. It edits the README and changelog itself.

- **Run:** `hostile`, `e2e`, three of the runtime's suites, and clippy, without the first series. Seven of its tests were seen to fail without their fixes.
- **Its price, to be weighed:** a moved relay folder needs `moot relay moved` again, and `purge-voids-tallies` returns.
- **A changed check, unchecked:** seed 1 under load broke `sends_complete`, since posts behind a failed ban are now held. `facts.py` then got an excuse, which has no self-test.
- It leaves `stale-owner-vouches`, `emptied-relays-answer-is-final` and `refilled-relay-is-called-silent`.

## 3. [Checkpoints](checkpoints.mbox)

The design, with a plan for three builders, and the protocol's part. No client uses it. Old Harbour's checkpoint and tail take 994 KB, against 43.5 MB for the log. A real join was not measured, and is estimated at 1.75 MB.

- **Run:** the protocol's suites and clippy. Of 200,000 random histories 131,467 could be compared with the whole fold, and none differed. Their author changed those tests twice after failures.
- **A trap:** code that lists `members()` gets too few from a provisional fold.
