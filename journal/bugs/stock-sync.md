# A rotation that stock relays did not push was not noticed

**How it showed.** Some stock relays drop live events for a slow reader. When all did so for a ban and its rotation, a running client sent under the old key
20 s later, and the banned account read the message.

**The cause.** A sync with such a relay asked for an event that cannot exist, and the empty answer counted as fresh.

**The fix.** The sync asks for the rotations that the relay has stored since the last one. If that answer is full or has a stranger's envelope in it, or if junk has
paused the subscription, it asks about each tier of staff by name. Every 20 s or more it also asks for each tier's newest control events, which finds a ban that no rotation follows.
The code is `crates/pool/src/stock/recheck.rs`.

Listing the rotations after the sync was tried first, and an idle member's send won the race. The next fix asked only for anyone's two newest rotations. Two envelopes of junk defeated it,
and each repeat of a real rotation was charged to the relay as junk.

An independent review then broke the questions by tier in two ways. A moderator's junk filled her tier's answer and hid an equal's rotation (`buried-at-sync`). And four large envelopes, dated ahead,
came again with every sync until a slow line carried nothing else (`heavy-syncs`). Now whoever fills an answer or has a large envelope is left out of it, and is asked about apart from the date of what was seen.
The first sync of a connection asks for nothing, since it waits for the newest events to be listed anyway.

**Tests.** `hostile::dropped_events`, `hostile::stock_tricks` (`a_moderators_large_*` and `an_equals_junk_*`), and the stories `history/stock_relays_drop_a_rotation` and `history/stock_relays_drop_it_for_a_talker`.

**The cost.** For a minute after a rotation, each sync with a stock relay downloads it again. Under junk a sync takes a round trip for each tier, and uploads 67 bytes for each member of staff.
The question for all control events costs the same, and so is asked less often where the staff is large: every two minutes for 230.
