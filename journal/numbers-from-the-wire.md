# Numbers from the wire

**The problem.** [Releases check for overflow](overflow-checks.md), and a signer chooses her own dates and counts. A model that tested the client from outside found
[six ways to stop it](bugs/a-signed-date-stops-clients.md) with the number 2^64 - 1, one of them for every member and for good. The client already had hundreds of `saturating_` calls, and these had been forgotten.
Signed bytes, ids and the fold could not change, since a community that holds such an event must open, and agree with those that have opened.

## Options

| Option | Size | Why, or why not |
| --- | --- | --- |
| Saturate the known sums | 7 lines | The next sum is forgotten too |
| Refuse or clamp a date where it is decoded | A few lines for each format | A refusal would take events out of existing logs. A clamp makes two dates equal that a checkpoint orders, and packs encode `at()`. Neither covers a subtraction, or a field that is added later |
| A type for dates, with only saturating operators | `u64` is on 1,253 lines of `client` alone | It reads best, and would have made the client shorter. But it protects only what someone remembers to give that type, and counts, offsets and milliseconds would each need one. Not built: other work was changing most of those files at the same time |
| Deny `clippy::arithmetic_side_effects` for all types | 531 places in `client` | Most were sets of relays, durations and our own tries |
| **The same, but for `usize`, `u32`, times and sets** | 214 places in `client`, and about 140 in six other crates | Chosen. `u64` itself becomes the type that has no `+`, wherever its value came from |

A script rewrote the places that the lint named, and the changes were then read. What they could do in place of a panic is loop, as `until = first - 1` would at 0. The five loops in the runtime and the session that step so already had a test that ends each.
The pool's revision, which many lines raise, became `Wrapping`. It added about 110 lines to `client`. Its cost in time was not measured: it replaces one test for overflow by another.

## What the lint does not see

- **`u32` and `usize`.** The wire has a few: a request's round, a mark's rotations, a presence's claim, and a checkpoint's places. The fuzzer makes those extreme too.
- **`Duration::from_secs` of a stranger's number, `sum`, `abs` and `clamp`.** These were listed and read once. A sum of the sizes of files and an `abs` were changed.
- **The relay, `feeds`, and the parsers of a file's metadata.** The first two have fuzzers on raw bytes. The last read only the member's own files.
- **`client/src/client.rs`.** It is still exempt. It has the counter of tasks, and two sums of our own clock and dates, one of which follows the date of an earlier message.
- **A date that is false and fits.** It is believed as before. One such belief [gave a wrong answer](bugs/future-channel-passes-for-whole.md).

## The fuzzer

The older fuzzers change bytes, or have one client and three seconds. These panics need a second event, a restarted relay or a round of tallies. So `hostile/fuzz/extremes.rs` plays a whole community on the virtual clock,
and an insider signs edits, resets, channels, lists of relays, marks, claims, manifests, checkpoints, messages, requests, tallies, choices, vouchers and notes. For some it replaces a number in the encoding of an honest value, which reaches fields that are added later.

On 7224acf9, 22 of its 48 seeds fail, in eight seconds, at six of the eight known places. It missed `direct/table.rs:116` and `log/custody.rs:273`, and found no place that was not known.
Watches, rings, lanes, reports and the records of devices are not in it, and nor is the runtime's store. The lint covers their code.

## Wrong guess

That one list of allowed types serves every target. In a browser's build `Instant` and `Duration` have other names, so the first full run of the lints failed there. The runtime and the app are now checked natively only.
