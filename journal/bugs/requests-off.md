# A request is listed though requests are off (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ana closed a conversation and switched requests off on her laptop, and the other member wrote. Her phone's next `dms` listed a request in three runs of five, and in four at 0fc936e.

**Cause.** Not traced. Probably the post is read before the switch.

**Still open.** No fix has been tried, and there is no test.
