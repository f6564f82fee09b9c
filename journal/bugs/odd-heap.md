# Every start downloaded all of a moderator's odd events

**How it showed.** On stock relays, a moderator published 200 events of 60 KB that matched the control filter and were not envelopes. The owner then started on a line of 8 Mbit/s,
and could not ban her within a minute. Nor could a member send. With ordinary envelopes the ban went through.

**The cause.** Since the fix for [shut-out](shut-out.md) such events cost the relay nothing. But they did not count toward a tier's newest 16 either, so the list went on through all of them, on every relay.

**The fix.** An odd event that staff signed takes a place in the list, under its signer's name, so the list passes over her as it does for envelopes.

**Tests.** `hostile::stock_tricks::a_moderators_heap`. `an_equals_events_that_are_not_envelopes` shows that counting them hides no ban.

**The cost.** None is known. Odd events that arrive live do not count toward their signer's flood, which belongs to [steady-stream](steady-stream.md).
