# `moot dms` was incomplete after leaving

**Found by** a model that tested the clients from outside.

**How it showed.** After `moot leave`, `moot dms` exited with 4 while every relay was up.

**Cause.** Choices, notes and new messages come by streams that only a member opens, so `Direct::knows_all` never held. The doubt is true of a device that was away before the leave, but nothing ended it.

**Fix.** After a leave each run searches once for all three (`direct/parting.rs`). The doubt stays if too few relays answer, or if the device lacks a key from before the leave.

**Wrong at first.** A conversation counted as fetched once nothing of it was unkept, but a request is never kept. And the backlog of someone who had left ended at once, so a command could exit while the messages were still held for their relay's log.
A model that tested the fix found that a key which came during the searches made them pass for whole, though no note had been sought at its address (`leavers-list-passes-for-whole`). The keys are now judged as they begin, so that run exits with 4. The test is `a_leavers_list_does_not_pass_for_whole`.

**Test.** `e2e::direct::dms_are_listed_in_full_after_leaving`.

**Cost.** Each command in a community that the member has left makes two searches, and one for each conversation.

**After a kick or a ban** (`dms-after-a-kick`) the same searches are made, but only when a command asks for the list. Otherwise every account in a wave of bans would make them. The test is `e2e::direct::dms_are_listed_in_full_after_a_kick`.
