# A leave or a block overtook accepted messages

Found by a model that tested the clients from outside.

**How it showed.** A member sent a large file and a goodbye, and then left. Both were given up. So was a direct message that was queued before its author blocked the other.

**Cause.** The request to leave never looked at the outbox, and a queued message was judged by the present block.

**Fix.** The request waits while any message is unsaved, and `moot leave` exits with 3 meanwhile. A block stops only what is written after it.
A message that cannot go holds the leave up until it is cancelled.

**Test.** `hostile::slow_mode::a_leave_waits`, `e2e::bad_day::a_leave_does_not` and `hostile::direct_lists::a_block_does_not_take_back`.

**Too narrow at first.** A model that tried to break this found that it held only within one process. The wish is shared by all processes on a home, but each counted only its own outbox, and only `moot leave` looked at the others'.
Now every client is told whether another holds messages: at its start, before a leave, and each second. The command's own wait is gone. `runtime/tests/leaving.rs` shows it.

**Cost.** One indexed query a second. A leave can go a second after the last message.
