# A relay that takes no old dates cannot be given old chat (open)

Found by a model that tried moves to [other people's relays](../other-peoples-relays.md).

**How it shows.** Default strfry takes no event over three years old. An older community's move to it is refused before anything changes. With `--anyway` that history stays behind, and reads say so.

**Cause.** The log can be put in new envelopes, since its events have signatures of their own. A message's only signature is its envelope's, which covers the date, and only its author could make another.

**What was weighed.** A copier could wrap the signed envelope in one of today. But relays page by the outer date, so three years of history would lie in one second, and no page could find its part. Every reader would need a second address for each span of time, and those on 0fc936e would take the empty pages for whole.
That is a new format, and was not built. The relay's operator can raise `rejectEventsOlderThanSeconds`.

**Test.** `e2e::stock::old_chat_cannot_be_moved`, which is expected to fail.

**Since the switch of format** older readers are no obstacle, and wrappers at an address for each month would work. But pages, searches for edits, threads and mentions, tallies, file notes and comparisons each ask by an envelope's own date and address, and each would need the second way. A reader that lacked it would call an empty page whole.
That would trade an open refusal for seven chances of a silent loss, so it is still not built.

**Whether it is a loss.** A move loses nothing unasked. It is refused while the old relays still have everything, and `--anyway` is the owner's word, after which reads say what is gone. `history_that_a_forced_move_leaves_behind_is_said_to_be_gone` shows that.
It is a limit on the choice of relays. One loss does remain: a community that has been on default strfry for over three years cannot refill a wiped relay with its oldest chat, so wipes of all in turn lose that. Only the relays' operators can prevent it.

**A second opinion,** by a model that wrote none of this. **The argument holds.** The move already refuses, and no client can refuse a wipe. Only that last loss is one that nobody asked for, so it is the one to list.
