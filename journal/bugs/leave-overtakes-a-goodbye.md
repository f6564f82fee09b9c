# A leave or a block overtook accepted messages

Found by a model that tested the clients from outside.

**How it showed.** A member sent a large file and a goodbye, and then left. Both were given up. So was a direct message that was queued before its author blocked the other.

**Cause.** The request to leave never looked at the outbox, and a queued message was judged by the present block.

**Fix.** The request waits while any message is unsaved, and `moot leave` exits with 3 meanwhile. It first waits for the messages of other processes, and fails if they keep them. A block stops only what is written after it.
A message that cannot go holds the leave up until it is cancelled.

**Test.** `hostile::slow_mode::a_leave_waits`, `e2e::bad_day::a_leave_does_not` and `hostile::direct_lists::a_block_does_not_take_back`.

**Still open.** A model that tried to break this found that it holds only within one process. A `leave` in the app overtakes a post that a command holds, and any command sends a `leave` that the app is holding back. By reading, `leave_awaits_messages` counts only its own outbox. No fix has been tried, and no test shows it.
