# A request is listed though requests are off

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ana closed a conversation and switched requests off on her laptop, and the other member wrote. Her phone's next `dms` listed a request in three runs of five, and in four at 0fc936e.

**Cause.** Not traced. Probably the post is read before the switch.

**Fix.** That was it. A run remembers the first post that woke each closed conversation, and holds the request back if requests turn out to have been off by then.

**Test.** `hostile::direct_lists::requests_off`.

**Cost.** None. A request that an earlier run listed before the switch had reached the relays stays listed.

**Too narrow at first.** A model that tested the fix found that the post can outrun the closing too (`requests-off-still-differs`). So the dates of an open conversation's last posts are remembered as well.

**The other way round.** If he wrote before the switch, a device that heard of the switch first did not list the request until requests were on again, since it had stopped listening there. A first request was missed in the same way.

Reading up to the date of the switch would list it. That was not built, because an altered client can give a later post that date, and a device that was away gets the same bytes in both cases.

So a device that lists a request while requests are off says so, in a choice with a fourth stance, *standing*. It has the dates of the closing that it replaces, or 0, so it overrules nothing else. The tests are `a_request_from_before_the_switch_is_listed_on_every_device` and `so_is_a_first_request_that_the_switching_device_had_not_seen`.

That costs two envelopes for each such request, and a new value in the format. 0fc936e ignores it.
