# The site's download

**The problem.** A first visit should download 2 MB before the first message. At 8796cc6a it was 3.97 MB with Brotli: the module 3.60, scripts and styles 0.28, and two fonts 0.09.

**The outcome is a miss.** The same code now takes 3.15 MB. With checkpoints, reports and the other work of that day it is 3.27 MB.

## What the bytes are

The module is 130,000 lines of ours, with SQLite. No part dominates. In the small build, by the names of functions, in MB with Brotli:

| Part | MB |
| --- | --- |
| `client`, `runtime`, `protocol`, `session`, `app` and `pool` | 0.49, 0.33, 0.13, 0.10, 0.08 and 0.05 |
| The standard library's generics: B-tree maps, iterators, vectors and the rest | 0.29, 0.17, 0.10 and 0.17 |
| SQLite, with its text search | 0.33 |
| Data: texts, Unicode's tables, and 0.1 of the curve's tables, which do not compress | 0.35 |
| JSON: `serde`, and the `nostr` crate's events | 0.06 |

## What was tried

Rust 1.96, with full LTO. Sizes are the module's, in MB, with Brotli's largest window. Each row is compared with the one that it names.

| | Build | Bare | gzip | Brotli | Gain | |
| --- | --- | --- | --- | --- | --- | --- |
| A | As it was: `opt-level = "s"` | 14.2 | 5.18 | 3.58 | 0.02 from the window alone | The window is taken |
| E | A, and no inlining of functions that have a stack frame | 13.8 | 4.69 | 3.07 | **0.51** on A | Taken |
| F | E, with `"z"` and SIMD | 12.3 | 4.03 | 2.81 | **0.26** on E | Taken |
| B | `"z"`, and a standard library built for size | 11.0 | 4.31 | 3.19 | 0.39 on A | It needs an unstable build |
| D | B with SIMD | 10.7 | 4.18 | 3.13 | 0.06 on B | |
| C | B without that inlining | 12.1 | 4.01 | 2.78 | 0.41 on B | Only 0.03 under F |
| | B after `wasm-opt -Oz` | 10.3 | 4.31 | 3.21 | A loss of 0.02, for 140 s of processor | Not taken |
| | C with `wasm-opt`'s merging of like functions alone | 11.7 | 3.99 | 2.77 | 0.01 | Not taken |

**The wrong guess was that a smaller module downloads sooner.** C is a tenth larger than B, and an eighth smaller once compressed. The copies of a generic function differ in a few bytes, and Brotli stores only those.
Inlining, which `wasm-opt` does too, mixes each copy with its caller. The flag was first tried only to make the module easier to split.

SQLite's unused extensions and half of the curve's table for signing were also dropped. They were not built alone: the table is 32 KB, and the extensions are about 20 KB by their functions' sizes.

## What it costs

Seconds of processor in the worker's thread, in Chromium on an overloaded machine. The builds ran in turns, three times each.

| | A | E | F |
| --- | --- | --- | --- |
| Joining 10,000 members, until a message is saved | 2.80, 2.69, 2.69 | 1.90, 2.72, 2.81 | 3.05, 2.98, 2.65 |
| Fetching and searching 3,000 messages | 3.85, 3.39, 2.88 | 3.90, 3.39, 3.64 | 3.79, 3.90, 3.73 |
| Opening again | 0.79, 0.98, 1.32 | 1.29, 0.81, 0.86 | 0.83, 0.79, 0.91 |

So F is about a tenth slower. It compiled in 7 minutes of processor, against 8 for A.

## What would reach 2 MB

Only loading a part of the module first. `wasm-split` can keep just the functions that a recorded run has called. For a join, a post sent and a post read in a community of two, that part is 1.89 MB of B and **1.37 MB of C**, so 1.74 with the page.

That is a floor, and was not built into the site:

- A call of any other function must stop the worker until the rest has come. A larger community calls some at once, if only to split a B-tree's node. So the rest would need many small pieces, and a round trip for each miss.
- The record cannot be made during the build, which must give the same files each time. It would be a list of thousands of names in the repository, which every change makes stale.

Loading screens only when needed would save about 25 KB, and `moot app`'s page must load no script after its start.
