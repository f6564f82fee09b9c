# Waking the client's parts, and putting them in layers

## The problem

One flag, `stirred`, woke every part of the client for every acknowledgement, search answer and timer, and one deadline served
them all. In a profile of readers who also send, the parts' turns took 7.6% of the time apart from sealing. That is the smaller cost.
The larger was that nobody could say what a part waited for, since it was polled so often. `Core` had 26 public fields, and most
folders imported each other.

## Waking

Each of the parts has a timer, and a typed `Change` says whom it wakes. A part's turn also wakes the later parts that read its state.

**First with every change waking every part,** and without the wakes that are new. Sixteen simulator seeds, four of each kind, gave the
same frames as before. So the split of `drive` into turns lost nothing.

**Then narrowed,** with an audit that runs the sleeping parts too and notes any that acts or sets an earlier timer.

| | Simulator seeds | Findings |
| --- | --- | --- |
| Narrowed, and no more | 30 | 293 |
| One more turn for a part that has begun or ended something with the relays, and the first of the separate fixes | 90 | 158 |
| The rest of them | 90 | 35 |

- We expected the findings to be missing entries in the table of readers. Most were not. **The old `drive` did not reach a fixed
  point.** A part would take the end of a search, choose its next time, and not set a timer for it. Some unrelated input then made it go on.
  Fixing each would have left the next author the same trap, so any part that has acted on the relays gets one more turn. Only one:
  a part that acts in every turn must not spin.
- The separate fixes: staff took up their pace of control events one input late; a new edition of the same relay list raised nothing;
  three timers were set during another part's turn or not at all; and a bookmark was written only when polled.
- What was left waits for things that raise no event. A relay has shown all its chat whenever the last id that it named has come, by
  whichever relay, and the relays' answers grow stale by themselves. An event for the first would fire for most messages. Such a part
  calls `look_again`, and runs whenever any part does, as before.
- Timers that only limit a rate, such as that of the stored marks, are lazy. A firm one would wake every idle member for nothing.
- **A wrong guess:** that a search's purpose says who follows it. Pages also search for marks, so a page waited out its deadline. A
  search now wakes the part that began it.

The audit checks only that a sleeping part does not act. Its check of timers was dropped: a part that is run once more often sets a
timer that the old code had not set either.

**It is on only in `hostile::waking`.** Its last run over all 780 hostile tests found 55 acts. Most have been given a wake since, but it was
not run again, and one of `Net`, one of the steward and three of replication were not traced. Each of those parts still runs at the next
sync or fold.

A sent message now wakes two parts, the outbox and the status, and a received one none. `hostile::waking` keeps that so.

## Layers

Files and items moved until no folder imported one above it. `crates/client/tests/layers.rs` reads the imports.

`Core` lost the quorum, the authors, the list in use and the known envelopes to `Net`, and withdrawals, signed news and copy marks to their
parts. The reader and the stewards tell `sync` of a head by a `Notice`, and so does whoever withdraws work. Frames were not compared across these moves, nor across the change to `Work` below.

**At first `Core` kept the fold, the keys and the log's state,** which nearly every function reads. The options were:

| Option | Why not |
| --- | --- |
| Pass them as a second argument | About 700 signatures and their calls, for no new check. Signing changes the fold in the middle of a steward's turn, so those callers would need it mutably anyway |
| Make `Core` a struct of borrows, built for each turn | `status()` and `view()` have only `&self`, and could not build it |
| `Deref` to a private struct | It borrows all of `Core`, so no function could read the fold while it sets a timer |

So they stayed in `Core`, and `core.rs`, `log/` and `keys/` are one layer. At first a test searched the source for changes by other folders.
Then each became a `Lent`, which reads as the value itself, and changes only for a token that its own folder can name. That cost no caller anything.

Seven parts took `Epochs` mutably, only to ask for a key. They now borrow it, and leave a `Notice`. The catch was that most ask and then look
at once whether the key is coming, so that answer includes the notices not yet handed over.

## Out of `Core` after all

Any function with `Core` could still read everything, so no signature said what it depended on. Wrapping `Core`, the fold and the keys in one
more struct would have changed only a name. So we took the first option above, with a `Fold` and `Keys` as separate arguments.

It was cheaper than we had thought. Marking every function that took `Core` as deprecated made the compiler list each call, and a script then
gave each function only what it and its callees use. Of about 970 functions, 244 need neither, and 125 need no `Core`. About 70 can change
the fold and 50 the keys, where 580 had them mutably before. The cost is 1,700 more lines, nearly all of them wrapped arguments, and six
functions with eight arguments.

The four direct calls between parts became events too.

- **Signing** cannot wait for another part's turn, because a steward needs the new event's id, and the fold that holds it, to sign the next.
  So a `Pen` signs and folds at once, and returns the rest of the work. Its answers about what is unsaved include this turn's events.
- **`Orders`** does the same for a move, which polls a comparison in the turn that asks for it.
- **The staff queue** returns errands. A rotation and an approval are answered, and the answer finishes the first job.
- **`history/`** took its guard from the reader, which now hands it the junk that it finds. A fill that gives way is a step of its own,
  since the reader must forget it before the next page begins.

Sixteen seeds, four of each kind, gave the same frames before and after all this.

## Four owners

The same sixteen seeds gave the same frames before and after these.

- **`Patience`** replaces `Stall`, both types called `Stragglers`, and the clocks of refills and traces. It was meant to be a value on each
  `Search`. But two of its rules count finds that only the caller can judge, and one lasts over several searches, so the caller keeps it.
- **The `Ledger`** has the rates of `floods` and `busy_staff`. The totals of one list or search, in `dig` and `void_search`, stay
  there: they begin at zero with each search, and are not rates.
- **`keys::doubt`** answers for pages, marks and moves.
- **`Ensure`** keeps the turns for rotations, heads, events left behind by a move, and the former relays. `witnesses` and `citations`
  keep their own. They ask only while something else holds, and a timer for them would add wake-ups.

## The lab's sharing

The log had five branches on whether it shared its work. It now calls a `Work`, whose plain form does everything itself. The lab's is in
`lab/`, behind a Cargo feature. For a while it could also tell the log to fold one by one, which changed two things:

- It kept early events out of the fold even while catching up. Every client now does, until the end of the input at hand.
- It checked no packs in batches. It now does, and shares each checked pack. One that holds another signature for an event that the first
  client already had is not shared, since that signature was never checked.

Twelve simulator seeds, three of each kind, gave the same frames before and after this, `Lent` and the notices.
