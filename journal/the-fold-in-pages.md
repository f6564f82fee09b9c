# The fold in pages

**Problem.** Every start decoded and folded the whole control log, and followed the links of every epoch. At 200,000 events and 41,000 epochs that took 5 s and 222 MB. The goal was 50 ms and 20 MB at any age.
About half of the fold's hundred methods can need an old event, so nothing may be thrown away. [The manual](../docs/reference/storage.md#the-saved-fold) says what was built.

## Figures

`start_cost` opens the store and the client, and asks about 230 staff, 1,380 channels and 50 authors. Times are processor time on a machine with a load of 150 to 250, so they can be twice too high. Sizes are exact.
It is one release build without LTO, from before the surveys of epochs were merged and saved. Ranges are of three runs, and the rest one run.

| | 20,000 events | 200,000 |
| --- | --- | --- |
| No pages: decoding and folding, from memory | 383 to 461 ms, 23 MB | 4.5 to 4.8 s, 214 MB |
| No pages: restoring the keyring | 14 to 21 ms, 0.8 MB | 265 to 292 ms, 8.5 MB |
| **A start, with no event beyond the pages** | 34 to 35 ms, 2.7 MB | **60 to 61 ms, 5.3 MB** |
| With 16 | 30 to 41 ms, 3.7 MB | 65 to 74 ms, 7.2 MB |
| With 127, the most | 39 to 55 ms, 6.3 MB | **113 to 122 ms, 13.8 MB** |
| Read from the files, with 0 and with 127 | 3.0, 5.9 MB | 8.7, 23.1 MB |
| The start that makes the pages | 1.1 s, 36 MB at most | **28.6 s**, 164 MB at most, 2.3 GB written |
| The next start that saves, with 384 events | 217 ms | 1.1 s, 265 MB written |
| A start that meets a damaged page | 0.7 s | 8.4 s, 403 MB at most |
| One pass over the rotations | 125 ms, 10 MB | 1.5 s, 119 MB |
| `fold.db`, and `state.db` | 20, 10 MB | 193, 103 MB |

So memory meets the goal, and time misses it by 1.2 to 2.4 times. Neither a browser nor the client's first turn was timed.

**The floor** is an estimate. That screen needs the root, 4,140 editions, 230 grants and 50 admissions, about 0.7 MB. Decrypting and decoding that would take about 2 ms.
We read twelve times as much, since a lookup takes a whole page of ours, and that one or two of SQLite's.

### A real `moot status`

A member who has just recovered `old-harbour`'s past, with six of its relays. Ours is a debug build and a0c9632e a release build, run in turns on four cores. a0c9632e says that it is too old for this community, but folds it.

| | Until it ends | Processor | Memory |
| --- | --- | --- | --- |
| a0c9632e, three runs | 3.2 to 3.8 s | 2.9 to 3.3 s | 310 MB |
| The start that makes the pages, one run | 7.9 s, with its first line at 5.7 | 7.7 s | 519 MB |
| With pages, as first built, three runs | 3.3 to 5.0 s | 2.9 to 4.5 s | 244 MB |
| With the links of the newest rotations followed, three runs | 2.1 to 2.4 s | 1.7 to 1.9 s | 125 MB |

Her only key was that of a rotation beyond the last whole run, so each start followed every link again. `start_cost` missed that, since its member has every key. **The goal is still far off**, and the rest has not been traced.

## What each change gained alone

| Change | Gain |
| --- | --- |
| The fold in pages | The first row above becomes the third |
| The keyring in pages, and following links only from epochs that may lead further | The second row goes. Over a paged fold it would also have cost the pass over the rotations |
| Looking up the removals from before a start only after a revision | 709 of the 1,551 pages that the two starts of `a_start_costs_no_more_with_age` read |
| Asking only about terms that may have outlasted the last renewal, in `is_request_key_stale` | About 445 of those |
| Taking an event out by folding again only what came since the start | Not timed. It folded the whole log |
| Slices that double at a start, and 32 MB of cache for a save | **Not measured.** They came after the 28.6 s, which is 13 slices that each write most indexes again |

That test now reads 168 pages at 4,096 events and 272 at 40,960, with 16,800 and 19,000 allocations. It allows twice as much. That is not flat: larger indexes are deeper, and fewer lookups share a page.

The fold in memory costs what it did, in a debug build and one run each: 190 and then 196 ms for Tidewater, 440 and then 412 ms for single admissions. It takes 1% more memory.
Lookups were 40 to 130 ns slower in the first of these, and no slower in the second.

## Options

| Question | Chosen | Against |
| --- | --- | --- |
| What to store | Today's structures, with each branch a page that is read when first needed. No method changes | SQL tables: views are immutable clones. One snapshot read whole: it grows with age |
| The list of events | A radix tree, indexed by arithmetic | The trial's B-tree, which searches at each level on the fold's hottest path. Not timed |
| A damaged page | Fold the stored log again inside the read, and go on | Stopping the client, as first proposed. Any thread may hold a view, and in a browser a panic ends every tab |
| Where the root is named | In `state.db`, where a trigger forgets it when a row that it covers is deleted | In `fold.db`, with the last row's id. That misses a discarded row in the middle, and a restored `state.db` that has gone another way |
| A passphrase | The file always has SQLite's cipher, and each page is sealed and named by a keyed hash | The cipher only under a passphrase: the file would have to be rewritten under its readers. Seals alone, as at first: any SQLite could read the tables, and six tests of a protected home failed once it had pages |
| When a start saves | It folds all that the pages lack, once, and goes on. It saves that 2 s later, or as it closes | Saving first, in slices, as at first: 28.6 s. Leaving it to the running client's slices: someone who runs only short commands would never get pages |
| Old pages | Counts of uses, so a save deletes what it has replaced | Marking and sweeping, which reads all pages |
| Which rules made the pages | A hash of the `protocol` crate's source | A number that someone has to remember to raise. The price is one slow start for each release |
| Epochs' records | They move to another table once pages have them | An index over `records`. Its pages have no check, so a flipped bit there could hide queued work |

Making a page again needs the very same bytes. So events are always folded in the same runs of 128, sets of events are stored by content and not by shape, and the keyring's map has a shape that depends on its keys alone.
The random test checks it: a fold that was reopened many times must save to the same root as one that never was.

## Checks

- 4,000 random histories, with successions, deals, renewals, extensions and unknown actions, gave the same answers reopened as never saved. The suite plays 400. In those 4,000, `is_request_key_stale` was also compared with its earlier form.
- With pages made from the second event on, and saved every two, 296 of 298 `e2e` tests passed. The other two failed without this change too.
- Nine kinds of damage to the file change no answer. A browser saves its fold, outlives damage to it, and removes it with its community.

## Wrong guesses

- That a start would be flat once the fold was in pages. It read 2.7 times as much at ten times the age, for the two questions above.
- That small slices would cost little. Keys are random, so 16,384 events touch nearly every page of each index.
- That a root stays in use while its successor is written. Its last reader had gone by then, so a crash just after would have cost the whole file.

## What is left

- A page that has been read stays in memory until 8,192 more events have been [saved](joining-an-old-community.md), or the community is closed. A client that goes through everything ends up with what it held before.
- The start that makes the pages keeps its whole fold in memory until they are saved, and a short command ends only once they are written.
- What the last slice replaced is deleted only by the next save, which is probably most of that save's 1.1 s.
- In a browser a save blocks the worker while it is written. After the first start of a release that is the whole fold.
- The root has about one bit an event for each of some twenty sets, and an entry for each epoch whose text key is lacking.
- Staff still read one record for each request key, and every start scans the table that also has kept envelopes and tallies.
- If a page and a row that it stood for are both damaged, the client panics once.
