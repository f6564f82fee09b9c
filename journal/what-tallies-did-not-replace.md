# What tallies did not replace

## The problem

[Tallies](making-tallies.md) were meant to replace marks, bookmarks, the watch over relays and a move's receipts, and the verdict the conversations' vouchers, departures and wipes. All are still there.
For each we asked what question it answers, who asks, and whether a tally or the verdict can answer that for the same callers.

## The result

None can go. The parts that told *readers* whether history is whole went when [the verdict](one-verdict.md) came. What stays tells *copiers* what to do next, or covers what no tally can. This was read from the code, and no deletion was tried.

| Part | Lines | Its question | Why a tally does not answer it |
| --- | --- | --- | --- |
| `comparison/marks.rs` | 196 | How far has this relay been given what the others hold? | A tally says that a *majority* had its ids, and stays true after a wipe. A mark lies on one relay and dies with its disk, which is what tells a copier to refill that one. The log and the keys have no tallies at all |
| `comparison/watch/`, `upkeep.rs` | 1,030 | When should which relays be compared, and by whom? | It is the only thing that starts a refill unasked. A tally's round copies only what most relays lack, on purpose, since [a liar was otherwise filled without end](making-tallies.md#what-went-wrong). Only the first stewards tally a large scope, and any member must be able to refill it |
| `comparison/bookmarks.rs` | 58 | How far has an audit of a restarted relay got? | Tallies record which *dates* were read, once. An audit reads the same dates again after each restart, for the log too |
| `moving/receipts.rs` | 149 | Has this scope been copied from this former relay? | A tally claims only dates over 30 s old, and only chat that its signer opens. A receipt also covers the log, the keys, waiting requests and void epochs. The same file finds loans and the receipts of files. Readers never see a receipt: the verdict takes the retirement from the log |
| `direct/vouching.rs`, `history/vouchers.rs` | 221 | Has each of the two carried what they wrote? | If both sleep through a move, neither has read the old relays, so no tally could be true. Yet each has all that they wrote |
| `log/departures.rs` | 195 | Which change must a voucher name, and which relays may still have the conversation? | The verdict finds the gap, and this says who can close it. Salvage needs it with no read under way |
| `direct/wipes.rs` | 72 | From when is a voucher too old, and was this device online between the wipes? | The second is known only to the device, and is evidence *for* the verdict. The stores' dates already come from `log/custody.rs` |

## What would let them go

Marks could go if each relay's ids were checked against the tallies. That needs tallies of the log, a tallier in every scope, and a download of all tallies at each check, where a mark is one small envelope. It would move the watch, and not delete it.

## The count

Of these parts no line went. The one rule that did was the special case for a purged thief's keys, which [an acceptance](bugs/heirs-retire-drops-posts.md#a-purge-is-no-acceptance) replaces.
With [file notes](file-notes.md) and the other fixes to moves, about 1,200 lines came to the product and 190 went.
