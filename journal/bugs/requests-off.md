# A request is listed though requests are off

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ana closed a conversation and switched requests off on her laptop, and the other member wrote. Her phone's next `dms` listed a request in three runs of five, and in four at 0fc936e.

**Cause.** Not traced. Probably the post is read before the switch.

**Fix.** That was it. A run remembers the first post that woke each closed conversation, and holds the request back if requests turn out to have been off by then.

**Test.** `hostile::direct_lists::requests_off`.

**Cost.** None. A request that an earlier run listed before the switch had reached the relays stays listed.

**Too narrow at first.** A model that tested the fix found that the post can outrun the closing too (`requests-off-still-differs`). So the dates of an open conversation's last posts are remembered as well.

**What is left.** If he wrote before the switch, a device that hears of the switch first does not list the request until requests are on again, since it has stopped listening there.

Reading closed conversations up to the date of the switch would list it. That was not built, because an altered client can give a later post that date, and a device that was away gets the same bytes in both cases. The sender whom she switched requests off for would be back on her list.
A sound fix has the switch name the requests that it leaves standing, which is a new format.
